//! Bounds what a successor would have to replay: the commits that are not in the log yet, and the
//! branches that have been voted for and might commit.
//!
//! A branch that finds no room queues for it as if for a key. Each decision group has its own share
//! for undecided branches, so that one whose attempts are in doubt leaves room for the others. And
//! heavy branches may fill only a part of the room, so that an import leaves room for checkouts.
//! A shard that is sealed for its heirs has no room at all.

use ledgerline_model::GroupId;
use ledgerline_protocol::{probe, work::Work};

use super::branches::{Branch, Weight};
use super::{Context, Leader};
use crate::Key;
use crate::branch::evaluation::Verdict;
use crate::locks::{LockMode, Obstacle, Urgency};

impl Weight {
    /// A branch waits while more than one part in so many is taken: of the work, and of the bytes.
    /// The rest must also hold the last heavy branch that was let in. At the limits, that is about
    /// half of a group's share of the work, and a quarter of the bytes.
    fn parts(self) -> (Work, usize) {
        match self {
            Self::Light => (1, 1),
            Self::Heavy => (4, 2),
        }
    }
}

impl Leader {
    /// Where the branch must wait, if there is no room for it or others were waiting first.
    pub(super) fn lack_of_room(&self, branch: &Branch, cx: &Context) -> Option<Obstacle> {
        let (group, queues) = (branch.attempt.group, &self.keys.locks.queues);
        let key = || room_key(group, branch.weight);
        let is_reserved = queues.waiters() > 0 && queues.is_reserved(&key(), branch.ticket);
        let must_wait = is_reserved || !self.has_room(group, branch.weight, cx);
        must_wait.then(|| Obstacle { key: key(), mode: LockMode::Exclusive })
    }

    /// Only its first slice can show that a branch is heavy, and then it needs more room.
    pub(super) fn lack_of_room_if_heavy(
        &mut self,
        branch: &mut Branch,
        verdict: &Verdict,
        cx: &Context,
    ) -> Option<Obstacle> {
        let is_light =
            matches!(verdict, Verdict::Valid(it) if 2 * it.work <= cx.setup.tuning.slice_work);
        if is_light || branch.weight == Weight::Heavy {
            return None;
        }
        branch.weight = Weight::Heavy;
        if let Some(light) = branch.obstacle.take_if(|it| is_room(it)) {
            self.keys.locks.queues.leave(&light, branch.ticket);
        }
        let room = self.lack_of_room(branch, cx)?;
        probe!("a heavy branch leaves the rest of the room to light ones");
        Some(room)
    }

    pub(super) fn wake_for_room(&mut self, cx: &Context) {
        for group in cx.setup.topology.decision_groups() {
            for weight in [Weight::Light, Weight::Heavy] {
                if self.has_room(group.id, weight, cx) {
                    self.keys.locks.queues.wake(&room_key(group.id, weight), Urgency::Now);
                }
            }
        }
    }

    fn has_room(&self, group: GroupId, weight: Weight, cx: &Context) -> bool {
        let (tuning, groups) = (&cx.setup.tuning, cx.setup.topology.decision_groups().len());
        let (bytes, work) = self.batches.backlog(cx);
        let (work_parts, byte_parts) = weight.parts();
        self.holders.work_of(group) * work_parts <= tuning.replay_work / groups as Work
            && work * work_parts <= tuning.replay_work
            && bytes * byte_parts <= tuning.backlog_bytes
            && !cx.is_sealed()
    }
}

pub fn is_room(obstacle: &Obstacle) -> bool {
    obstacle.key.starts_with(&Key::new("", [0xff]))
}

/// Nobody holds this key, and no store can name it.
fn room_key(group: GroupId, weight: Weight) -> Key {
    Key::new("", [0xff, weight as u8]).then(&group.0.to_be_bytes())
}
