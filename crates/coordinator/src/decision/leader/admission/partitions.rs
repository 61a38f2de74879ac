//! Turns away the excess of one partition that has more branches than its shard's thread can give it.
//!
//! A shard serves its partitions in turn, so its other branches pass that queue, and its [window](super::window)
//! stays open. The queue would grow until its branches were refused as busy. Each of those would have held keys
//! elsewhere and a place in its client's window, and its buyer would be back with a new id.
//!
//! As in CoDel, a queue is *standing* once its branches have been late for a whole interval. From then on each
//! vote earns the *credit* for further branches: less than one if it was late, and otherwise more. A transaction
//! that finds none is turned away before it begins. Waits for a key do not count, since they load nobody.
//!
//! `journal/one-hot-partition.md` has the measurements.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::GroupId;
use ledgerline_protocol::timing::{PROBE_AFTER, TIMELY};
use ledgerline_protocol::{Branch, Moment, probe};

/// Credit is counted in quarters of a branch.
const BRANCH: i32 = 4;
/// Votes come in batches of up to a shard's window.
const MOST_CREDIT: i32 = 4_096 * BRANCH;
/// A partition that is kept at its capacity is late about once a second.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3);
/// Each needs a good part of a shard's thread, so few can stand at once. Most that are late are so only once.
const MOST_WATCHED: usize = 256;

#[derive(Default)]
pub struct Partitions(BTreeMap<(GroupId, u16), Queue>);

struct Queue {
    first_late: Moment,
    last_late: Moment,
    /// When it last had credit for a vote, or for the lack of any.
    last_credit: Moment,
    /// `None` until it is standing.
    credit: Option<i32>,
}

fn key_of(branch: &Branch) -> (GroupId, u16) {
    (branch.shard, branch.risky_partition)
}

impl Partitions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn have_room_for(&self, branches: &[Branch]) -> bool {
        let has_room =
            |it| self.0.get(&key_of(it)).and_then(|it| it.credit).is_none_or(|it| it > 0);
        self.0.is_empty() || branches.iter().all(has_room)
    }

    /// An attempt that has begun sends its branches even without credit.
    pub fn sent(&mut self, branch: &Branch) {
        if !self.0.is_empty()
            && let Some(Queue { credit: Some(credit), .. }) = self.0.get_mut(&key_of(branch))
        {
            *credit = (*credit - BRANCH).max(-MOST_CREDIT);
        }
    }

    /// The branch has waited so much longer than the newest that its shard has answered.
    pub fn voted(&mut self, branch: &Branch, queued: Duration, now: Moment) {
        let is_late = queued > TIMELY;
        let (key, has_room) = (key_of(branch), self.0.len() < MOST_WATCHED);
        let Some(queue) = self.0.get_mut(&key) else {
            let queue = Queue { first_late: now, last_late: now, last_credit: now, credit: None };
            return self.0.extend((is_late && has_room).then_some((key, queue)));
        };
        queue.last_credit = now;
        if is_late {
            queue.last_late = now;
        }
        match &mut queue.credit {
            Some(credit) => *credit = (*credit + earned_by(queued)).min(MOST_CREDIT),
            None if !is_late => _ = self.0.remove(&key),
            None if now - queue.first_late >= TIMELY => {
                probe!("a partition's queue is found to be standing");
                queue.credit = Some(0);
            }
            None => {}
        }
    }

    /// Some branches are never voted on, so credit may run out with nothing under way. One branch then goes as a probe.
    pub fn tend(&mut self, now: Moment) {
        self.0.retain(|_, queue| {
            if now - queue.last_credit >= PROBE_AFTER {
                (queue.credit, queue.last_credit) = (queue.credit.map(|it| it.max(BRANCH)), now);
            }
            now - queue.last_late < if queue.credit.is_some() { FORGOTTEN_AFTER } else { TIMELY }
        });
    }
}

/// News of the queue is as old as the queue is long, so it grows gently once it is half full.
fn earned_by(queued: Duration) -> i32 {
    if queued > TIMELY {
        BRANCH / 4
    } else if queued > TIMELY / 2 {
        BRANCH * 5 / 4
    } else {
        2 * BRANCH
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// One partition, which is served in order.
    #[derive(Default)]
    struct Model {
        partitions: Partitions,
        now: Moment,
        queue: VecDeque<Moment>,
    }

    #[derive(Debug, Default)]
    struct Tally {
        served: usize,
        turned_away: usize,
        longest_wait: Duration,
    }

    fn branch(risky_partition: u16) -> [Branch; 1] {
        let (risk, body) = Default::default();
        [Branch { shard: GroupId(2), risk, risky_partition, body }]
    }

    impl Model {
        /// So many are offered in each millisecond, and so many can be served.
        fn run(&mut self, offered: usize, capacity: usize, millis: usize) -> Tally {
            let (mut tally, hot) = (Tally::default(), branch(1));
            for _ in 0..millis {
                self.now = self.now + Duration::from_millis(1);
                for sent in self.queue.drain(..capacity.min(self.queue.len())) {
                    self.partitions.voted(&hot[0], self.now - sent, self.now);
                    tally.served += 1;
                    tally.longest_wait = tally.longest_wait.max(self.now - sent);
                }
                self.partitions.tend(self.now);
                for _ in 0..offered {
                    if self.partitions.have_room_for(&hot) {
                        self.partitions.sent(&hot[0]);
                        self.queue.push_back(self.now);
                    } else {
                        tally.turned_away += 1;
                    }
                }
                assert!(self.partitions.have_room_for(&branch(2)));
            }
            tally
        }
    }

    #[test]
    fn a_partition_works_at_its_full_rate_behind_a_short_queue_however_many_resend() {
        for capacity in [1, 10] {
            let mut model = Model::default();
            model.run(3 * capacity, capacity, 3_000);
            let tally = model.run(30 * capacity, capacity, 10_000);
            assert!(
                tally.served == 10_000 * capacity && tally.longest_wait < 2 * TIMELY,
                "{tally:?}"
            );

            model.run(capacity / 2, capacity, 4_000);
            assert!(model.partitions.0.is_empty());
        }
    }

    #[test]
    fn a_burst_that_is_late_only_for_a_moment_costs_nobody_their_turn() {
        let mut model = Model::default();
        model.run(4_500, 10, 1);
        assert_eq!(model.run(2, 10, 2_000).turned_away, 0);
    }

    #[test]
    fn it_opens_again_though_every_vote_was_lost() {
        let mut model = Model::default();
        model.run(30, 10, 2_000);
        model.run(30, 0, 200);
        model.queue.clear();
        model.run(5, 10, 200);
        assert_eq!(model.run(5, 10, 100).turned_away, 0);
    }
}
