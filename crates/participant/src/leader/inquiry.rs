//! In-doubt attempts. A shard never decides alone and never times out a vote: it asks.

use std::{collections::BTreeMap, mem, time::Duration};

use ledgerline_model::{GroupId, Term};
use ledgerline_protocol::timing::{ASK_FOR_HELP_AFTER, INQUIRE_AGAIN_AFTER};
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
}

/// In each group, the latest term whose attempts may have lost their finishes.
type Doubts = BTreeMap<GroupId, Term>;

struct Sweep {
    next: AttemptId,
    doubts: Doubts,
}

/// Attempts of one group to ask about. There may be none.
#[derive(Default)]
pub struct Doubted {
    pub attempts: Vec<AttemptId>,
    /// Some have waited so long that this replica may be cut off from the coordinators.
    pub needs_help: bool,
}

impl Inquirer {
    pub fn new() -> Self {
        Self { sweeps: Every::new(SWEEP_EVERY), sweep: None, doubts: Doubts::new() }
    }

    /// Has the next sweep ask about all the group's attempts up to this term, however young.
    pub fn doubt(&mut self, group: GroupId, term: Term) {
        let latest = self.doubts.entry(group).or_insert(term);
        *latest = term.max(*latest);
    }

    /// The next part of a sweep, or `None` if none is due.
    pub fn step(&mut self, holders: &mut Holders, now: Moment) -> Option<Doubted> {
        if self.sweep.is_none() && self.sweeps.is_due(now) {
            let next = AttemptId { group: GroupId(0), term: Term::default(), sequence: 0 };
            self.sweep = Some(Sweep { next, doubts: mem::take(&mut self.doubts) });
        }
        let Sweep { next, doubts } = self.sweep.take()?;
        let mut rest = holders.iter_mut_from(next).peekable();
        let group = rest.peek()?.0.group;
        let mut doubted = Doubted::default();
        for _ in 0..Inquiry::ATTEMPTS {
            let Some((attempt, holder)) = rest.next_if(|(it, _)| it.group == group) else { break };
            work::charge(HOLDER_WORK);
            if holder.ask_at <= now || doubts.get(&group).is_some_and(|it| attempt.term <= *it) {
                holder.ask_at = now + INQUIRE_AGAIN_AFTER;
                doubted.needs_help |= now - holder.since >= ASK_FOR_HELP_AFTER;
                doubted.attempts.push(attempt);
            }
        }
        self.sweep = rest.next().map(|(next, _)| Sweep { next, doubts });
        Some(doubted)
    }
}

pub fn ask(inquiry: Inquiry, setup: &Setup, out: &mut Outbox) {
    let inquiry = Inquiry { asker: setup.me, ..inquiry };
    setup.ask_group(inquiry.group, ToCoordinator::Inquire(inquiry), out);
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
    fn a_doubt_covers_young_holders_up_to_its_term() {
        let (mut inquirer, mut holders) = (Inquirer::new(), holders(3));
        inquirer.doubt(GROUP, Term(0));
        assert_eq!(sweep(&mut inquirer, &mut holders, 0), [0]);
        inquirer.doubt(GROUP, Term(1));
        assert_eq!(sweep(&mut inquirer, &mut holders, 50), [3]);
        assert_eq!(sweep(&mut inquirer, &mut holders, 100), [0]);
    }
}
