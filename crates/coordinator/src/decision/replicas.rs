//! A node's replicas of the decision groups, which of them a turn is for, and which thread has each.
//!
//! A node follows every group but one, and a turn is as a rule for one or two. So a follower *rests* until
//! somebody reaches for it, or its next tick is due.
//!
//! To apply an entry is a follower's longest work, and nobody waits for it. So a busy node with cores to spare
//! *lends* the replica to its group's thread for that, at the end of a turn. That thread reads no clock, disk or
//! message, and sends nothing: it is as if the entries were applied in the instant of the loan. Whoever reaches
//! for the replica takes it back, and waits if need be, so nobody sees a state that one thread could not have
//! had. Only the notary is answered in its absence, by [`Seat::newest_logged`].
//!
//! `journal/threads-for-the-groups.md` has the measurements, and `testing/models/loans.py` the model.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_model::{GroupId, Term, Timestamp};
use ledgerline_protocol::work::{Allowance, Work};
use ledgerline_protocol::{Clock, Moment, Tuning, probe};
use ledgerline_replica::{Done, Replica};
use ledgerline_storage::{Fault, Job, Lane};

use super::DecisionReplica;
use crate::Shared;

/// A replica's tick. One that is lent for so long is taken back, so that it misses none.
const LONGEST_LOAN: Duration = Duration::from_millis(25);

/// The groups together have as long a beginning as so many have, which is how many share a client's ids at first.
const YOUNG_LOGS: usize = 2;

pub struct DecisionReplicas {
    /// In the order of their groups.
    seats: Vec<Seat>,
    clock: Clock,
    /// Entries of at least this size are applied by other threads, if any are.
    pub lent_from_bytes: Option<usize>,
}

struct Seat {
    group: GroupId,
    /// `None` while it is lent.
    here: Option<Box<DecisionReplica>>,
    /// It rests, or may stay lent, until then.
    due: Moment,
    /// The end of its log when it last sent anything. It has acknowledged nothing beyond.
    sent_end: (Term, u64),
    /// As of the last loan.
    newest_logged: Timestamp,
    /// Shared with the job, for as long as that exists.
    desk: Arc<Mutex<Desk>>,
}

#[derive(Default)]
struct Desk {
    replica: Option<Box<DecisionReplica>>,
    is_done: bool,
}

impl DecisionReplicas {
    pub fn new() -> Self {
        Self { seats: Vec::new(), clock: Clock::default(), lent_from_bytes: None }
    }

    pub fn add(&mut self, replica: DecisionReplica) {
        let (due, sent_end, newest_logged, desk) = Default::default();
        let (group, here) = (replica.replica.group(), Some(Box::new(replica)));
        self.seats.push(Seat { group, here, due, sent_end, newest_logged, desk });
        self.seats.sort_by_key(|it| it.group);
    }

    pub fn remove(&mut self, group: GroupId) {
        // Its files must be closed by the time that this returns.
        self.find(group);
        self.seats.retain(|it| it.group != group);
    }

    pub fn set_clock(&mut self, clock: Clock) {
        self.clock = clock;
        for seat in &mut self.seats {
            match &mut seat.here {
                Some(it) => it.replica.set_clock(clock),
                None if seat.due <= clock.now => _ = seat.wake(clock),
                None => {}
            }
        }
    }

    pub fn find(&mut self, group: GroupId) -> Option<&mut DecisionReplica> {
        Some(self.seats.iter_mut().find(|it| it.group == group)?.wake(self.clock))
    }

    /// It wakes them and takes them back, so it is not for every turn.
    pub fn all(&mut self) -> impl Iterator<Item = &mut DecisionReplica> {
        self.seats.iter_mut().map(|it| it.wake(self.clock))
    }

    /// All but those that are lent, which are sound followers in groups that are in use.
    pub fn here(&self) -> impl Iterator<Item = &DecisionReplica> + Clone {
        self.seats.iter().filter_map(|it| it.here.as_deref())
    }

    /// The same, for a caller that gives no follower anything to do.
    pub fn here_mut(&mut self) -> impl Iterator<Item = &mut DecisionReplica> {
        self.seats.iter_mut().filter_map(|it| it.here.as_deref_mut())
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.seats.iter().map(|it| it.group)
    }

    /// The sum of their logs' lengths.
    pub fn logged(&self) -> u64 {
        let length =
            |it: &Seat| it.here.as_ref().map_or(it.sent_end.1, |it| it.replica.last_index());
        self.seats.iter().map(length).sum()
    }

    pub fn newest_logged(&mut self) -> Timestamp {
        let may_lend = self.lent_from_bytes.is_some();
        self.seats.iter_mut().map(|it| it.newest_logged(may_lend)).max().unwrap_or_default()
    }

    /// Whether it has yet to be taken back.
    pub fn is_away(&self, group: GroupId) -> bool {
        self.seats.iter().any(|it| it.group == group && it.here.is_none())
    }

    /// Whether to reach for it might mean a wait. One that its thread has finished with is taken back.
    pub fn is_lent(&mut self, group: GroupId) -> bool {
        let lent = self.seats.iter_mut().find(|it| it.group == group && it.here.is_none());
        let Some(seat) = lent else { return false };
        let is_done = seat.desk.try_lock().is_ok_and(|it| it.is_done);
        if is_done {
            seat.wake(self.clock);
        }
        !is_done
    }

    pub fn turn(&mut self, shared: &mut Shared) -> Result<(), Fault> {
        for seat in &mut self.seats {
            let left_bytes = self.lent_from_bytes.filter(|_| seat.has_a_free_thread());
            if let Some(it) = seat.awake(self.clock.now) {
                it.turn(left_bytes.filter(|_| !it.is_watchful()), shared)?;
                seat.due = Moment::default();
            }
        }
        shared.has_outgrown_its_beginning =
            shared.has_outgrown_its_beginning || self.have_outgrown_their_beginning(&shared.tuning);
        Ok(())
    }

    /// Until then every member logs whole bodies, and keeps them for a first reader. If each of many groups had a beginning
    /// of its own, a new cluster would write five times its usual bytes for its first million checkouts.
    fn have_outgrown_their_beginning(&self, tuning: &Tuning) -> bool {
        let seen = self.here().map(|it| it.replica.lender.trail.pushed_bytes());
        seen.sum::<usize>() >= YOUNG_LOGS * tuning.catch_up_bytes
    }

    /// Ends a turn. `flush` takes the output of a replica that has had one, and says when it needs the next.
    /// Returns when any does.
    pub fn flush(
        &mut self,
        turn_work: Work,
        mut flush: impl FnMut(&mut Replica) -> Moment,
        loans: &mut Vec<(GroupId, Job<Done>)>,
    ) -> Option<Moment> {
        let now = self.clock.now;
        for seat in &mut self.seats {
            let may_lend = self.lent_from_bytes.is_some() && seat.has_a_free_thread();
            let Some(it) = seat.awake(now) else { continue };
            let (due, end) = (flush(&mut it.replica), it.log_end());
            let is_lent = may_lend && it.replica.has_entries_to_apply_apart() && !it.is_watchful();
            seat.due = due;
            if is_lent {
                loans.push((seat.group, seat.lend(turn_work, now)));
            }
            seat.sent_end = end;
        }
        self.seats.iter().map(|it| it.due).min()
    }
}

impl Seat {
    fn wake(&mut self, clock: Clock) -> &mut DecisionReplica {
        self.due = Moment::default();
        self.here.get_or_insert_with(|| {
            let mut desk = self.desk.lock().expect("a group's thread has panicked");
            if !desk.is_done {
                probe!("a lent replica is taken back before its thread has begun");
            }
            let mut it = desk.replica.take().expect("it was lent");
            it.replica.set_clock(clock);
            it
        })
    }

    fn awake(&mut self, now: Moment) -> Option<&mut DecisionReplica> {
        self.here.as_deref_mut().filter(|it| self.due <= now || it.is_watchful())
    }

    /// Otherwise that thread is starved, and the replica had better apply its entries here.
    fn has_a_free_thread(&self) -> bool {
        Arc::strong_count(&self.desk) == 1
    }

    /// It covers every entry that the replica has acknowledged. Those of the current turn have yet to be synced,
    /// so they could as well be on their way still. They are left for the group's thread to search.
    fn newest_logged(&mut self, may_lend: bool) -> Timestamp {
        match &mut self.here {
            None => self.newest_logged,
            Some(it) if may_lend && it.unapplied.0 == self.sent_end => {
                it.state.newest.max(it.unapplied.1)
            }
            Some(it) => it.newest_logged(),
        }
    }

    fn lend(&mut self, turn_work: Work, now: Moment) -> Job<Done> {
        probe!("a follower is lent to its group's thread");
        (self.newest_logged, self.due) = (self.newest_logged(true), now + LONGEST_LOAN);
        let desk = self.desk.clone();
        *desk.lock().expect("no job has it") = Desk { replica: self.here.take(), is_done: false };
        Job::new(Lane::Apply, move || {
            let Desk { replica, is_done } = &mut *desk.lock().expect("the node has panicked");
            if let Some(it) = replica {
                it.apply_apart(Allowance::of(turn_work), now);
                it.newest_logged();
                *is_done = true;
            }
            Done::of_a_chore()
        })
    }
}

impl DecisionReplica {
    /// Whether it may have work that neither an input of its own nor a tick would announce.
    fn is_watchful(&self) -> bool {
        self.decision_leader.is_some()
            || self.clearance.roll_call().is_some()
            || !self.questions.is_empty()
    }

    fn log_end(&self) -> (Term, u64) {
        (self.replica.last_term(), self.replica.last_index())
    }
}
