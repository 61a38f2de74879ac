//! In-doubt attempts. A shard never decides alone and never times out a vote: it asks.
//!
//! Under overload every attempt is late, and nothing is lost. Answers would then only queue behind the finishes
//! that they repeat, and make more attempts late. So a group is asked in *rounds*, through a few of its
//! members at a time, and seldom while its attempts are ending.

use std::{collections::BTreeMap, mem, time::Duration};

use ledgerline_model::{ByGroup, GroupId, NodeId, Term};
use ledgerline_protocol::timing::{ASK_FOR_HELP_AFTER, INQUIRE_AGAIN_AFTER, INQUIRE_SELDOM};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{AttemptId, Every, Inquiry, Moment, Outbox, ToCoordinator};

use super::holders::Holders;
use crate::Setup;

const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// The estimated cost of looking at one holder.
const HOLDER_WORK: Work = 20;

/// Sweeps over the holders now and then, a few thousand at a time, for those to ask about.
pub struct Inquirer {
    sweeps: Every,
    sweep: Option<Sweep>,
    /// For the next sweep.
    doubts: Doubts,
    paces: ByGroup<Pace>,
}

#[derive(Default)]
struct Pace {
    rounds: usize,
    last_round: Option<Moment>,
    /// When one of the group's attempts last ended here.
    last_end: Option<Moment>,
}

/// In each group, the latest term whose attempts may have lost their finishes.
type Doubts = BTreeMap<GroupId, Term>;

struct Sweep {
    next: AttemptId,
    doubts: Doubts,
    began: Moment,
}

/// Attempts of one group to ask about. There may be none.
#[derive(Default)]
pub struct Doubted {
    pub attempts: Vec<AttemptId>,
    /// Some have waited so long that this replica may be cut off from the coordinators.
    pub needs_help: bool,
    pub round: usize,
}

impl Pace {
    fn is_resting(&self, now: Moment) -> bool {
        let is_moving = self.last_end.is_some_and(|at| now < at + INQUIRE_SELDOM);
        let rest = if is_moving { INQUIRE_SELDOM } else { INQUIRE_AGAIN_AFTER };
        self.last_round.is_some_and(|at| at < now && now < at + rest)
    }
}

impl Inquirer {
    pub fn new() -> Self {
        let (sweep, doubts, paces) = Default::default();
        Self { sweeps: Every::new(SWEEP_EVERY), sweep, doubts, paces }
    }

    pub fn note_end(&mut self, group: GroupId, now: Moment) {
        self.paces[group].last_end = Some(now);
    }

    /// Its older attempts will hear nothing unasked, so the next round comes at once.
    pub fn note_new_leader(&mut self, group: GroupId, term: Term) {
        let pace = &mut self.paces[group];
        (pace.last_round, pace.last_end) = (None, None);
        self.doubt(group, Term(term.0 - 1));
        self.sweeps = Every::new(SWEEP_EVERY);
    }

    /// Has the next round ask about all the group's attempts up to this term, however young.
    pub fn doubt(&mut self, group: GroupId, term: Term) {
        let latest = self.doubts.entry(group).or_insert(term);
        *latest = term.max(*latest);
    }

    /// The next part of a sweep, or `None` if none is due.
    pub fn step(&mut self, holders: &mut Holders, now: Moment) -> Option<Doubted> {
        if self.sweep.is_none() && self.sweeps.is_due(now) {
            let next = AttemptId { group: GroupId(0), term: Term::default(), sequence: 0 };
            self.sweep = Some(Sweep { next, doubts: mem::take(&mut self.doubts), began: now });
        }
        let Sweep { next, doubts, began } = self.sweep.take()?;
        let mut rest = holders.asking_from(next).peekable();
        let group = rest.peek()?.0.group;
        let mut doubted = Doubted::default();
        let pace = &mut self.paces[group];
        let is_resting = pace.is_resting(began);
        for _ in 0..Inquiry::ATTEMPTS {
            let Some((attempt, ask_at, holder)) = rest.next_if(|it| it.0.group == group) else {
                break;
            };
            work::charge(HOLDER_WORK);
            if doubts.get(&group).is_some_and(|it| attempt.term <= *it) {
                *ask_at = now;
            }
            if *ask_at <= now && !is_resting {
                doubted.needs_help |= now - holder.since >= ASK_FOR_HELP_AFTER;
                doubted.attempts.push(attempt);
            }
        }
        if !doubted.attempts.is_empty() && pace.last_round.replace(began) != Some(began) {
            pace.rounds += 1;
        }
        doubted.round = pace.rounds;
        self.sweep = rest.next().map(|(next, ..)| Sweep { next, doubts, began });
        Some(doubted)
    }
}

/// Asks two of the group's members, and the next two in the next round. So three rounds get past the
/// largest minority. Any member passes it on to the leader, which answers every copy.
pub fn ask(inquiry: Inquiry, round: usize, setup: &Setup, out: &mut Outbox) {
    (2 * round..2 * round + 2).for_each(|turn| ask_member(inquiry.clone(), turn, setup, out));
}

/// Asks one member for the shard's leader. This replica counts no rounds, so it goes by the time.
pub fn help_ask(inquiry: Inquiry, now: Moment, setup: &Setup, out: &mut Outbox) {
    let turn = (now - Moment::default()).as_millis() / INQUIRE_AGAIN_AFTER.as_millis();
    ask_member(inquiry, turn as usize, setup, out);
}

fn ask_member(inquiry: Inquiry, turn: usize, setup: &Setup, out: &mut Outbox) {
    let Some(member) = member_for(turn, inquiry.group, setup) else { return };
    out.push((member, ToCoordinator::Inquire(Inquiry { asker: setup.me, ..inquiry }).into()));
}

pub fn member_for(turn: usize, group: GroupId, setup: &Setup) -> Option<NodeId> {
    let members = setup.topology.find_group(group)?.members;
    Some(members[(usize::from(setup.me.0) + turn) % members.len()])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::holders::tests::{GROUP, holders};

    /// How many attempts each step of the sweep asks about.
    fn sweep(inquirer: &mut Inquirer, holders: &mut Holders, after_ms: u64) -> Vec<usize> {
        let now = Moment::default() + Duration::from_millis(after_ms);
        std::iter::from_fn(|| inquirer.step(holders, now)).map(|it| it.attempts.len()).collect()
    }

    #[test]
    fn a_sweep_asks_about_old_holders_in_parts_and_not_again_at_once() {
        let (mut inquirer, mut holders) = (Inquirer::new(), holders(5_000));
        let asked = [100, 500, 600, 700].map(|ms| sweep(&mut inquirer, &mut holders, ms));
        assert_eq!(asked, [[0, 0], [4_096, 904], [0, 0], [4_096, 904]]);
    }

    #[test]
    fn a_group_whose_attempts_are_ending_is_asked_seldom_unless_it_has_a_new_leader() {
        let (mut inquirer, mut holders) = (Inquirer::new(), holders(3));
        let mut asked_at = |inquirer: &mut Inquirer, ms| {
            inquirer.note_end(GROUP, Moment::default() + Duration::from_millis(ms));
            inquirer.doubt(GROUP, Term(1));
            sweep(inquirer, &mut holders, ms) == [3]
        };
        let asked = [500, 700, 1_400, 1_500].map(|ms| asked_at(&mut inquirer, ms));
        assert_eq!(asked, [true, false, false, true]);
        inquirer.note_new_leader(GROUP, Term(2));
        assert!(asked_at(&mut inquirer, 1_550));
    }

    #[test]
    fn a_new_leader_is_asked_without_waiting_for_the_next_sweep() {
        let (mut inquirer, mut holders) = (Inquirer::new(), holders(3));
        assert_eq!(sweep(&mut inquirer, &mut holders, 0), [0]);
        inquirer.note_new_leader(GROUP, Term(2));
        assert_eq!(sweep(&mut inquirer, &mut holders, 1), [3]);
    }

    #[test]
    fn a_doubt_covers_young_holders_up_to_its_term() {
        let (mut inquirer, mut holders) = (Inquirer::new(), holders(3));
        inquirer.doubt(GROUP, Term(0));
        assert_eq!(sweep(&mut inquirer, &mut holders, 0), [0]);
        inquirer.doubt(GROUP, Term(1));
        assert_eq!(sweep(&mut inquirer, &mut holders, 50), [3]);
        assert_eq!(sweep(&mut inquirer, &mut holders, 100), [0]);
    }
}
