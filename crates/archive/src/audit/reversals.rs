//! Finds where a loss that the base follows may have been undone, by putting the shard's newer disks back.
//!
//! Those disks lack no commit, so the log shows only a change of leader, and the shard's word must settle it. That is
//! so until the shard logs a commit that is later than the base. From then on, a leader on such disks would halt.

use std::collections::BTreeMap;

use ledgerline_coordinator::history::SavedFeed;
use ledgerline_model::{ByGroup, GroupId, Timestamp};
use ledgerline_protocol::FeedOffset;

use crate::files::Base;

pub struct Reversals {
    /// The shards whose losses could still be undone, each with the ends of its feeds in the base.
    exposed: BTreeMap<GroupId, ByGroup<FeedOffset>>,
    /// Those that have had a new leader, each with an instant before that.
    suspects: Vec<(GroupId, Timestamp)>,
}

impl Reversals {
    pub fn new(base: &Base) -> Self {
        let groups = base.parts.iter().map(|it| it.group);
        let exposed = groups.filter(|&it| !base.losses.ids_of(it).is_empty());
        Self { exposed: exposed.map(|it| (it, ByGroup::default())).collect(), suspects: Vec::new() }
    }

    pub fn begin_with(&mut self, group: GroupId, saved: &SavedFeed) {
        if let Some(ends) = self.exposed.get_mut(&saved.shard) {
            ends[group] = saved.end;
        }
    }

    pub fn note_logged(&mut self, group: GroupId, shard: GroupId, place: FeedOffset) {
        if self.exposed.get(&shard).is_some_and(|ends| ends[group] < place) {
            self.exposed.remove(&shard);
        }
    }

    pub fn note_fence(&mut self, shard: GroupId, above: Timestamp) {
        self.suspects.extend(self.exposed.contains_key(&shard).then_some((shard, above)));
    }

    pub fn next_suspect(&mut self) -> Option<(GroupId, Timestamp)> {
        self.suspects.pop()
    }
}
