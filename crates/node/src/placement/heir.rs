//! When a shard's leader, having chosen its heir, bids farewell.
//!
//! From the farewell on the shard serves nobody, until the heir has the whole log. A handover lapses after half a
//! second, and on a slow link megabytes take longer. So a leader that is still of use first lets its heir catch
//! up. It does so in *rounds*, as Raft does with a new member: each lasts until the heir has all that it lacked
//! when the round began, which shows how long the rest would take. `journal/a-shards-long-waits.md` has the options.

use std::time::Duration;

use ledgerline_model::NodeId;
use ledgerline_protocol::{Moment, probe};
use ledgerline_replica::{Fitness, Lack};

use super::policy::Reason;

/// Half of the time that a handover is given.
const PROMPT: Duration = Duration::from_millis(250);
/// This crosses a link of 10 Mbit/s within that, so there is no need to measure.
const LITTLE_BYTES: usize = 256 << 10;
/// An heir may never gain on the log. The shard is served meanwhile, so this can be long (guessed).
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Heir {
    pub node: NodeId,
    /// The leader is outdone, and perhaps for its own link. Entries that no majority has would then
    /// come sooner from the feeds, and the heir can be elected without them.
    pub is_link_to_blame: bool,
    /// Of the intents and batches that a farewell would add to the log now. A large one had better get there first.
    pub largest_unlogged_bytes: usize,
    /// When it was chosen.
    fitness: Fitness,
    reason: Reason,
    chosen: Moment,
    /// When this round began, and what the heir lacked then.
    round: Option<(Moment, Lack)>,
    farewell_began: Option<Moment>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    BidFarewell {
        since: Moment,
    },
    /// The policy may choose again.
    GiveUp,
}

impl Heir {
    pub fn new(node: NodeId, fitness: Fitness, reason: Reason, now: Moment) -> Self {
        let (is_link_to_blame, largest_unlogged_bytes, round, farewell_began) = Default::default();
        Self {
            node,
            is_link_to_blame,
            largest_unlogged_bytes,
            fitness,
            reason,
            chosen: now,
            round,
            farewell_began,
        }
    }

    /// Takes the heir's present fitness, what it lacks, and whether the leader is of use to anybody meanwhile.
    pub fn step(
        &mut self,
        fitness: Fitness,
        [of_replicated, of_all]: [Lack; 2],
        is_of_use: bool,
        now: Moment,
    ) -> Step {
        if let Some(since) = self.farewell_began {
            return Step::BidFarewell { since };
        }
        let waited = now - self.chosen;
        // The checks that have cleared a hand-back soon mean nothing.
        let is_stale =
            matches!(self.reason, Reason::Preferred | Reason::Crowded) && waited > PROMPT;
        if is_stale || fitness < self.fitness {
            return Step::GiveUp;
        }
        let lack = if self.is_link_to_blame { of_replicated } else { of_all };
        let may_wait = match self.reason {
            Reason::Preferred | Reason::Crowded => true,
            Reason::Unfit | Reason::Outdone => is_of_use && waited < PATIENCE,
        };
        let is_ready = self.would_be_prompt(lack, now)
            && (self.is_link_to_blame || self.largest_unlogged_bytes <= LITTLE_BYTES);
        if may_wait && !is_ready {
            probe!("a shard's leader serves on while its heir catches up");
            return Step::Wait;
        }
        Step::BidFarewell { since: *self.farewell_began.insert(now) }
    }

    fn would_be_prompt(&mut self, lack: Lack, now: Moment) -> bool {
        let ended = self.round.take_if(|(_, round)| lack.after >= round.through);
        self.round.get_or_insert((now, lack));
        lack.bytes <= LITTLE_BYTES
            || ended.is_some_and(|(began, round)| {
                (now - began).as_micros() * lack.bytes as u128
                    <= PROMPT.as_micros() * round.bytes as u128
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEGABYTE: usize = 1 << 20;

    /// Each entry has a megabyte.
    fn lack(after: u64, through: u64) -> Lack {
        Lack { after, through, bytes: (through - after) as usize * MEGABYTE }
    }

    fn heir(reason: Reason) -> Heir {
        Heir::new(NodeId(1), Fitness::Fit, reason, at(0))
    }

    fn at(ms: u64) -> Moment {
        Moment(1_000 * ms)
    }

    #[test]
    fn an_heir_that_always_lacks_megabytes_is_ready_once_a_round_shows_its_link_to_be_quick() {
        for (round_ms, expected) in [(30, Step::BidFarewell { since: at(30) }), (300, Step::Wait)] {
            let mut it = heir(Reason::Unfit);
            assert_eq!(it.step(Fitness::Fit, [lack(0, 2); 2], true, at(0)), Step::Wait);
            assert_eq!(it.step(Fitness::Fit, [lack(1, 3); 2], true, at(20)), Step::Wait);
            assert_eq!(it.step(Fitness::Fit, [lack(2, 4); 2], true, at(round_ms)), expected);
        }
    }

    #[test]
    fn every_wait_ends() {
        let farewell = |ms| Step::BidFarewell { since: at(ms) };
        for (reason, fitness, is_of_use, ms, expected) in [
            (Reason::Unfit, Fitness::Fit, true, 10_000, farewell(10_000)),
            (Reason::Outdone, Fitness::Fit, true, 10_000, farewell(10_000)),
            (Reason::Preferred, Fitness::Fit, true, 251, Step::GiveUp),
            (Reason::Unfit, Fitness::Fit, false, 1, farewell(1)),
            (Reason::Unfit, Fitness::Unfit, true, 1, Step::GiveUp),
        ] {
            let mut it = heir(reason);
            assert_eq!(it.step(Fitness::Fit, [lack(0, 2); 2], true, at(0)), Step::Wait);
            assert_eq!(it.step(fitness, [lack(0, 2); 2], is_of_use, at(ms)), expected);
        }
    }

    #[test]
    fn a_farewell_that_has_begun_is_not_put_off() {
        let (mut it, farewell) = (heir(Reason::Outdone), Step::BidFarewell { since: at(0) });
        it.is_link_to_blame = true;
        assert_eq!(it.step(Fitness::Fit, [lack(0, 0), lack(0, 2)], true, at(0)), farewell);
        assert_eq!(it.step(Fitness::Fit, [lack(0, 2); 2], true, at(5)), farewell);
    }
}
