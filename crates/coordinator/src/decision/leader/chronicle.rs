//! Follows where each commit's time goes, and [notes](ledgerline_protocol::notes) that for the slow and the refused.
//! Nothing here affects a transaction.
//!
//! Until its outcome is proposed, a commit has a [`Trail`] in its attempt. Outcomes are then replicated and told in
//! the order in which they were proposed, so one queue follows them all, without a search or an allocation.

use std::{collections::VecDeque, mem, time::Duration};

use ledgerline_model::explain::SLOW;
use ledgerline_model::{GroupId, NodeId, Outcome, Reason, Topology};
use ledgerline_protocol::notes::{Blamed, Course, Hindrance, TurnedAway, Wait};
use ledgerline_protocol::{Clock, Moment, TxnKey, Unavailable};

use super::{Context, DecisionLeader, attempt::Phase};
use crate::shared::notebook::Kind;

/// Over a second's worth at the peak. Any more are taken as told.
const MOST_UNTOLD: usize = 1 << 17;
/// An outcome that is on its way to the log for so long has the leader look who is late.
const LONG_WAIT: Duration = Duration::from_millis(40);
const MOST_BEHIND: usize = 4;

/// It goes on through all of a commit's attempts.
#[derive(Default)]
pub struct Trail {
    started: Moment,
    /// When a shard last replied.
    heard: Moment,
    /// The longest time without a reply, and the shard that ended it, or never did.
    longest_us: u32,
    slowest: Option<GroupId>,
    last: Option<GroupId>,
    is_silent: bool,
    /// The last shard to say that the present attempt is in line, which it does long before it says for what.
    in_line_at: Option<GroupId>,
    attempts: u8,
    /// When it had its timestamp's batch, if it then waited for its parcel.
    stamped: Moment,
    extras: Option<Box<Extras>>,
}

/// What few commits have.
#[derive(Default)]
struct Extras {
    wait: Option<(GroupId, Wait)>,
    /// Whether that was in the present attempt.
    is_waiting: bool,
    /// Whether its shard has replied since.
    is_over: bool,
    /// Another shard that was slow too.
    also_slow: Option<GroupId>,
    blamed: Option<Blamed>,
}

impl Trail {
    pub fn note_attempt(&mut self, now: Moment) {
        if self.attempts == 0 {
            (self.started, self.heard) = (now, now);
        }
        (self.attempts, self.stamped) = (self.attempts.saturating_add(1), Moment(0));
        self.in_line_at = None;
        if let Some(extras) = &mut self.extras {
            (extras.is_waiting, extras.blamed) = (false, None);
        }
    }

    pub fn note_reply(&mut self, shard: GroupId, now: Moment) {
        let waited_us = micros(mem::replace(&mut self.heard, now), now);
        let is_longest = waited_us >= self.longest_us;
        if is_longest {
            (self.longest_us, self.slowest) = (waited_us, Some(shard));
        }
        self.last = Some(shard);
        let Some(extras) = &mut self.extras else { return };
        if extras.wait.as_ref().is_some_and(|it| it.0 == shard) {
            extras.is_over = true;
        } else if is_longest && extras.is_over {
            extras.wait = None;
        } else if u128::from(waited_us) >= SLOW.as_micros() {
            extras.also_slow = Some(shard);
        }
    }

    pub fn note_in_line(&mut self, shard: GroupId) {
        self.in_line_at = Some(shard);
    }

    fn note_wait(&mut self, shard: GroupId, wait: Wait) {
        let extras = self.extras.get_or_insert_default();
        (extras.wait, extras.is_waiting, extras.is_over) = (Some((shard, wait)), true, false);
    }

    fn has_heard_why(&self, shard: GroupId) -> bool {
        let extras = self.extras.as_ref().filter(|it| it.is_waiting);
        extras.and_then(|it| it.wait.as_ref()).is_some_and(|it| it.0 == shard)
    }

    /// Beside a wait, only a shard that was slow in its own right is worth naming.
    fn slowest(&self) -> Option<GroupId> {
        match self.extras.as_deref().filter(|_| !self.is_silent) {
            Some(Extras { wait: Some((shard, _)), also_slow, .. }) => also_slow.or(Some(*shard)),
            _ => self.slowest,
        }
    }

    pub fn note_wait_for_parcel(&mut self, now: Moment) {
        self.stamped = now;
    }

    /// Which place, if any, its abort is to be blamed on.
    fn blame(&mut self, reason: Reason, op: Option<u16>, has_all_votes: bool) {
        let shard = match reason {
            Reason::Unavailable if self.is_silent => self.slowest,
            Reason::Busy | Reason::DiskFull if !has_all_votes => self.last,
            _ => None,
        };
        if let Some(shard) = shard {
            let extras = self.extras.get_or_insert_default();
            let wait = extras.wait.as_ref().filter(|it| extras.is_waiting && it.0 == shard);
            let names = wait.and_then(|it| it.1.names()).cloned();
            extras.blamed = Some(Blamed { reason, op, shard, names });
        } else if let Some(extras) = &mut self.extras {
            extras.blamed.take_if(|it| (it.reason, it.op) != (reason, op));
        }
    }
}

#[derive(Default)]
pub struct Chronicle {
    /// That of the attempt that has just been aborted.
    ended: Option<Trail>,
    outcomes: VecDeque<Sketch>,
    /// So many of those have come back from the log, and wait to be told.
    decided: usize,
    /// When the outcome was proposed for which the log was last seen to be slow, when that was, and all who were late with it.
    stalled_from: Moment,
    stalled: Moment,
    stall: Stall,
}

struct Sketch {
    txn: TxnKey,
    arrived: Moment,
    trail: Trail,
    proposed: Moment,
    decided: Moment,
    kind: Option<Kind>,
    stall: Option<Stall>,
}

#[derive(Clone, Copy, Default)]
struct Stall {
    /// A bit for each member.
    late: u16,
    sync_ms: u16,
}

impl Chronicle {
    /// `trail` is that of the attempt, if it commits.
    pub fn note_proposed(
        &mut self,
        txn: TxnKey,
        arrived: Moment,
        trail: Option<&mut Trail>,
        now: Moment,
    ) {
        let trail = trail.map(mem::take).or_else(|| self.ended.take());
        let trail = trail.unwrap_or(Trail { started: now, heard: now, ..Trail::default() });
        let (decided, kind, stall) = Default::default();
        self.outcomes.push_back(Sketch {
            txn,
            arrived,
            trail,
            proposed: now,
            decided,
            kind,
            stall,
        });
    }

    /// Returns the place to blame, if the request alone would not show it.
    pub fn note_decided(
        &mut self,
        txn: TxnKey,
        outcome: Option<Outcome>,
        cx: &mut Context,
    ) -> Option<&Blamed> {
        let sketch = self.outcomes.get_mut(self.decided)?;
        debug_assert_eq!(sketch.txn, txn, "outcomes are logged in the order of their proposals");
        self.decided += 1;
        (sketch.decided, sketch.kind) = (cx.now, outcome.and_then(Kind::of));
        if self.stalled > sketch.proposed {
            sketch.stall = Some(self.stall);
        } else if sketch.trail.stamped > Moment(0) && cx.now > sketch.trail.stamped + LONG_WAIT {
            sketch.stall = Some(Stall { late: 0, sync_ms: sync_ms(cx) });
        }
        let blamed = sketch.trail.extras.as_ref()?.blamed.as_ref().filter(|_| sketch.txn == txn)?;
        let kind = *sketch.kind.get_or_insert(Kind::Routine);
        if let Some(notes) = cx.shared.notebook.page_for(txn, kind, cx.now) {
            notes.blamed = Some(Box::new(blamed.clone()));
        }
        Some(blamed)
    }

    /// To be called now and then.
    pub fn watch_the_log(&mut self, cx: &Context) {
        if let Some(&Sketch { proposed, .. }) = self.outcomes.get(self.decided)
            && cx.now - proposed >= LONG_WAIT
        {
            if mem::replace(&mut self.stalled_from, proposed) != proposed {
                self.stall = Stall::default();
            }
            // The leader's own write counts only once its followers have answered, so it is judged by its time.
            let members = cx.shared.topology.group(cx.replica.group()).members;
            let is_quick = cx.replica.recent_write() < LONG_WAIT / 2;
            let is_excused = |it: usize| is_quick && Some(members[it]) == cx.replica.leader();
            let late = cx.replica.late_members().filter(|&it| !is_excused(it));
            let late = late.fold(self.stall.late, |bits, member| bits | 1 << member);
            let sync_ms = sync_ms(cx).max(self.stall.sync_ms);
            (self.stalled, self.stall) = (cx.now, Stall { late, sync_ms });
        }
    }
}

impl Sketch {
    fn into_course(self, tallier: Option<GroupId>, members: &[NodeId], clock: &Clock) -> Course {
        let Self { arrived, trail, proposed, decided, stall, .. } = self;
        let stamped = if trail.stamped > Moment(0) { trail.stamped } else { proposed };
        let moments = [arrived, trail.started, trail.heard, stamped, decided, clock.now];
        let is_late = |it: &(usize, &NodeId)| stall.is_some_and(|by| by.late >> it.0 & 1 == 1);
        Course {
            began_ms: clock.unix_ms.saturating_sub((clock.now - arrived).as_millis() as u64),
            steps_us: std::array::from_fn(|it| micros(moments[it], moments[it + 1])),
            attempts: trail.attempts,
            slowest: trail.slowest(),
            is_silent: trail.is_silent,
            wait: trail.extras.and_then(|it| it.wait).map(Box::new),
            late: members.iter().enumerate().filter(is_late).map(|it| *it.1).collect(),
            sync_ms: stall.map(|it| it.sync_ms),
            tallier,
        }
    }
}

impl DecisionLeader {
    pub(super) fn handle_hindrance(&mut self, sequence: u64, shard: GroupId, what: Hindrance) {
        let attempt = self.attempts.get_mut(sequence).filter(|_| what.is_plausible());
        let Some(attempt) = attempt.filter(|it| it.awaited_from(shard).is_some()) else { return };
        match what {
            Hindrance::Waits(wait) => attempt.trail.note_wait(shard, wait),
            Hindrance::Fails(reason, op, names) => {
                let extras = attempt.trail.extras.get_or_insert_default();
                extras.blamed = Some(Blamed { reason, op, shard, names: Some(names) });
            }
        }
    }

    /// The attempt is about to be begun again. It may have been waiting for a shard whose leader is lost.
    pub(super) fn note_restart(&mut self, sequence: u64, now: Moment) {
        if let Some(attempt) = self.attempts.get_mut(sequence)
            && attempt.trail.heard < now
        {
            let awaited = attempt.awaited_shards().next();
            awaited.into_iter().for_each(|shard| attempt.trail.note_reply(shard, now));
        }
    }

    /// The attempt, if there is one, is about to end, and this abort to be proposed.
    pub(super) fn note_abort(&mut self, sequence: u64, why: (Reason, Option<u16>), cx: &Context) {
        let Some(attempt) = self.attempts.get_mut(sequence) else { return };
        let mut trail = mem::take(&mut attempt.trail);
        let has_all_votes = attempt.phase() == Phase::Stamping;
        if matches!(why.0, Reason::Unavailable | Reason::Cancelled) && !has_all_votes {
            let shards = attempt.plan.branches.iter().map(|it| it.shard);
            let leaderless = shards.filter(|&it| cx.shared.directory.leader_of(it).is_none());
            // One that has said nothing goes before one that has put the branch in line.
            let has_spoken =
                |&it: &GroupId| trail.in_line_at == Some(it) || trail.has_heard_why(it);
            if let Some(shard) = attempt.awaited_shards().chain(leaderless).min_by_key(has_spoken) {
                if trail.in_line_at == Some(shard) && !trail.has_heard_why(shard) {
                    trail.note_wait(shard, Wait::Key(None, None, 0));
                }
                (trail.heard, trail.slowest, trail.is_silent) = (cx.now, Some(shard), true);
            }
        }
        trail.blame(why.0, why.1, has_all_votes);
        self.chronicle.ended = Some(trail);
    }

    /// To be called after `telling` has had its turn.
    pub fn note_told(&mut self, cx: &mut Context) {
        let (untold_since, tallier) = self.telling.progress();
        let Chronicle { outcomes, decided, .. } = &mut self.chronicle;
        while *decided > 0
            && let Some(sketch) = outcomes.pop_front_if(|it| {
                untold_since.is_none_or(|since| it.decided < since) || *decided > MOST_UNTOLD
            })
        {
            *decided -= 1;
            let is_slow = cx.now > sketch.arrived + SLOW;
            let (txn, kind) = (sketch.txn, sketch.kind.or(is_slow.then_some(Kind::Slow)));
            if let Some(kind) = kind
                && let Some(notes) = cx.shared.notebook.page_for(txn, kind, cx.now)
            {
                let members = &cx.shared.topology.group(self.group).members;
                notes.course = Some(sketch.into_course(tallier, members, &cx.shared.clock));
            }
        }
    }

    pub(super) fn note_turned_away(&self, txn: TxnKey, cause: Unavailable, cx: &mut Context) {
        if let Some(notes) = cx.shared.notebook.page_for(txn, Kind::TurnedAway, cx.now) {
            let mut behind = self.load.throttled();
            if behind.is_empty() && cause == Unavailable::TimedOut {
                behind.push(Topology::CATALOG);
            }
            behind.truncate(MOST_BEHIND);
            behind.shrink_to_fit();
            notes.turned_away = Some(TurnedAway { at_ms: cx.shared.clock.unix_ms, cause, behind });
        }
    }
}

fn sync_ms(cx: &Context) -> u16 {
    cx.replica.recent_write().as_millis().try_into().unwrap_or(u16::MAX)
}

fn micros(from: Moment, to: Moment) -> u32 {
    to.0.saturating_sub(from.0).min(u32::MAX.into()) as u32
}
