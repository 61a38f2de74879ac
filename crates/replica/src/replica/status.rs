//! What a replica tells operators and the planner of itself.

use ledgerline_model::Term;
use ledgerline_model::status::{self, ReplicaStatus, StorageStats, Work};
use ledgerline_protocol::{Condition, ReplicaReport};

use super::Replica;

/// A second.
const HEARD_TICKS: u32 = 40;

impl Replica {
    /// Takes the bounds that [follow](ledgerline_protocol::Tuning::within) from its share of the node's memory.
    pub fn set_memory(&mut self, share: &ledgerline_protocol::Tuning) {
        (self.tuning.memory_bytes, self.tuning.log_bytes) = (share.memory_bytes, share.log_bytes);
        self.table.limit_cache(share.index_cache_bytes);
    }

    /// On a leader: the members that lack the first entry that is not replicated yet, by their places in the group.
    pub fn late_members(&self) -> impl Iterator<Item = usize> {
        let next = (self.committed_index() + 1).min(self.last_index());
        let members = self.peers().chain([self.me]);
        members.filter(move |&it| self.raft.matched(it) < next).map(|it| it.0)
    }

    pub fn status(&self, work: Work) -> ReplicaStatus {
        ReplicaStatus {
            group: self.group.id,
            standing: self.describe_standing(),
            term: Term(self.raft.term()),
            leader: self.leader(),
            serving: self.is_serving(),
            last_index: self.last_index(),
            applied_index: self.applied.index,
            storage: StorageStats {
                log_disk_bytes: self.log.disk_bytes(),
                table_disk_bytes: self.table.disk_bytes(),
                archive_bytes: self.archiving.bytes(),
                trail_bytes: self.lender.trail.disk_bytes(),
                table_runs: self.table.runs().count() as u64,
                table_layers: self.table.layer_count() as u64,
                merges_behind: self.table.has_too_many_layers(),
                table_memory_bytes: self.table.unflushed_bytes() as u64,
                index_cache_bytes: self.table.cache_bytes() as u64,
                log_memory_bytes: self.raft.store().bytes() as u64,
                memory_budget_bytes: self.tuning.memory_bytes as u64,
                set_aside_bytes: self.set_aside.bytes(),
                disk_bytes: self.room.space().total_bytes,
                disk_free_bytes: self.room.space().free_bytes,
                disk_short: self.room.is_short(),
                marks: self.logged_marks(),
                generation: self.guard.detector().marks().generation_of(self.me),
                has_lost_data: self.guard.counts_as_lost(&self.view()),
                is_forked: self.guard.detector().is_forked(),
                lacks_a_marked_entry: self.guard.lacks_a_marked_entry(&self.view()),
                is_hollow: !self.is_whole(),
                has_broken_end: self.guard.standing().has_broken_end(),
                losses: self.losses.standing().collect(),
                scrub_age_s: self.scrub.age_s(self.time.unix_ms()),
                ..self.stats.clone()
            },
            work,
        }
    }

    fn describe_standing(&self) -> status::Standing {
        if self.guard.standing().is_suspect() {
            let silent = self.peers().filter(|&peer| !self.guard.standing().has_heard(peer));
            let silent = silent.map(|peer| self.group.members[peer.0]).collect();
            status::Standing::Suspect { lost: self.guard.counts_as_lost(&self.view()), silent }
        } else if let Some(floor) = self.guard.standing().floor() {
            status::Standing::CatchingUp { floor_index: floor.index }
        } else if !self.is_witnessed() {
            // An operator takes "sound" to mean that the node can be restarted without help.
            status::Standing::CatchingUp { floor_index: self.applied.index }
        } else if !self.is_whole() {
            status::Standing::Copying
        } else {
            status::Standing::Sound
        }
    }
}

impl From<&Replica> for ReplicaReport {
    fn from(replica: &Replica) -> Self {
        let heard = replica.peers().filter(|peer| {
            let link = &replica.links[peer.0];
            link.their_incarnation() != 0
                && link.silent_ticks <= HEARD_TICKS
                && !replica.lags(*peer)
        });
        Self {
            group: replica.group(),
            tenure: replica.tenure(),
            serves: replica.is_serving() && replica.is_in_use(),
            has_loss: replica.losses.standing().next().is_some(),
            condition: match replica.describe_standing() {
                status::Standing::Suspect { .. } => Condition::Suspect,
                status::Standing::CatchingUp { .. } => Condition::CatchingUp,
                status::Standing::Copying => Condition::Copying,
                status::Standing::Sound
                    if let Some(index) = replica.guard.survives_alone_at(&replica.view()) =>
                {
                    Condition::Alone(index)
                }
                status::Standing::Sound if replica.is_backfilling() => Condition::Backfilling,
                status::Standing::Sound => Condition::Sound,
            },
            term: Term(replica.raft.term()),
            leader: replica.leader(),
            hears: heard.map(|peer| replica.group.members[peer.0]).collect(),
        }
    }
}
