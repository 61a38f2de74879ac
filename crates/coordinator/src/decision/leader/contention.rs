//! Predicts which transactions are likely to be refused, and by which shard.
//!
//! Sending every branch at once saves a round trip, but a refusal then has the other branches to
//! undo. That is a good trade while refusals are rare. Two signs show that they will not be, both
//! kept for each partition: a *crowd*, which shows a race before its first refusal has come back,
//! and a run of *conflicts*, which shows a block that has sold out or a payer who keeps failing.
//!
//! Partitions are hashed into a table of fixed size. A wrong guess costs time, never a wrong answer.

use ledgerline_model::GroupId;
use ledgerline_protocol::{Branch, Moment, Risk};

const SLOTS: usize = 1 << 14;
/// More than this many transactions for one partition within one period are a crowd. The busiest
/// block at the peak gets about 5 from each decision group, and a race of 5,000 buyers over 100.
const CROWD: u8 = 16;
const PERIOD_MS: u128 = 10;
/// A partition is contended while its conflicts lead its votes by this many. With the peak's 8% of
/// refusals, that happens by chance to fewer than one transaction in a thousand (calculated).
const CONTENDED: u8 = 3;
/// So a partition that has calmed down is known to have after a few votes.
const MOST_CONFLICTS: u8 = 8;

pub struct Contention(Vec<Slot>);

#[derive(Clone, Copy, Default)]
struct Slot {
    /// The low bits of the period in which `arrivals` were counted.
    period: u16,
    arrivals: u8,
    conflicts: u8,
}

/// Where a branch goes.
#[derive(Clone, Copy)]
pub struct Target {
    pub shard: GroupId,
    /// Of its riskiest partition. It is beyond the table if the branch runs no risk.
    slot: u16,
    pub risk: Risk,
}

impl From<&Branch> for Target {
    /// Stores may use the same names, as for a buyer's account and orders, so the shard counts too.
    fn from(branch: &Branch) -> Self {
        let hash = usize::from(branch.risky_partition) + usize::from(branch.shard.0);
        // Claims are given different seats, so a crowd of them is no race.
        let can_race = !matches!(branch.risk, Risk::None | Risk::Claim);
        let slot = if can_race { hash % SLOTS } else { SLOTS };
        Self { shard: branch.shard, slot: slot as u16, risk: branch.risk }
    }
}

impl Default for Contention {
    fn default() -> Self {
        Self(vec![Slot::default(); SLOTS])
    }
}

impl Contention {
    /// Counts a new transaction, and returns the branch that should go first and alone, if any.
    /// Conflicts are surer than a crowd. Of two crowds, as for a block's seats and for its event's
    /// orders, the one whose operation looks riskier is the race.
    pub fn predict(&mut self, branches: &[Branch], now: Moment) -> Option<usize> {
        let period = ((now - Moment::default()).as_millis() / PERIOD_MS) as u16;
        let contended = branches.iter().enumerate().filter_map(|(at, branch)| {
            let slot = self.slot(branch.into())?;
            let earlier = if slot.period == period { slot.arrivals } else { 0 };
            (slot.period, slot.arrivals) = (period, earlier.saturating_add(1));
            let has_conflicts = slot.conflicts >= CONTENDED;
            (has_conflicts || slot.arrivals > CROWD).then_some((has_conflicts, branch.risk, at))
        });
        contended.max().map(|(.., at)| at)
    }

    /// The branch was refused, or found its keys held.
    pub fn note_conflict(&mut self, branch: Target) {
        if let Some(slot) = self.slot(branch) {
            slot.conflicts = MOST_CONFLICTS.min(slot.conflicts + 1);
        }
    }

    /// The branch was voted for without having to wait.
    pub fn note_vote(&mut self, branch: Target) {
        if let Some(slot) = self.slot(branch) {
            slot.conflicts = slot.conflicts.saturating_sub(1);
        }
    }

    fn slot(&mut self, branch: Target) -> Option<&mut Slot> {
        self.0.get_mut(usize::from(branch.slot))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn branch(shard: u16, partition: Option<u16>) -> Branch {
        let (risk, risky_partition) = partition.map_or((Risk::None, 0), |it| (Risk::Funds, it));
        Branch { shard: GroupId(shard), risk, risky_partition, body: Default::default() }
    }

    fn at(ms: u64) -> Moment {
        Moment::default() + Duration::from_millis(ms)
    }

    #[test]
    fn a_crowd_is_noticed_before_any_reply_but_not_on_an_account_that_is_only_paid() {
        let mut contention = Contention::default();
        let mut racer = |payer: u16, now| {
            let branches = [branch(1, None), branch(2, Some(100 * payer)), branch(3, Some(7))];
            contention.predict(&branches, now)
        };
        assert!((1..=CROWD).all(|payer| racer(payer.into(), at(1)).is_none()));
        assert_eq!(racer(50, at(9)), Some(2));
        assert_eq!(racer(51, at(10)), None);
    }

    #[test]
    fn a_payer_who_keeps_failing_goes_first_until_that_stops() {
        let (mut contention, mut ms) = (Contention::default(), (0..).step_by(100));
        let branches = [branch(1, Some(7)), branch(2, Some(7))];
        let mut after = |note: fn(&mut Contention, Target), times| {
            (0..times).for_each(|_| note(&mut contention, Target::from(&branches[1])));
            contention.predict(&branches, at(ms.next().expect("endless")))
        };
        assert_eq!(after(Contention::note_conflict, 2), None);
        assert_eq!(after(Contention::note_conflict, 1), Some(1));
        assert_eq!(after(Contention::note_conflict, 1_000), Some(1));
        assert_eq!(after(Contention::note_vote, 6), None);
    }
}
