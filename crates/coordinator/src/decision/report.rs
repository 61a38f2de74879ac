//! What a replica says of its load and its state.

use ledgerline_model::Timestamp;
use ledgerline_model::status::{DecisionStats, ReplicaStatus, Work};
use ledgerline_protocol::timing::{SYNCS_OF_A_DECISION, SYNCS_OF_A_TALLY};
use ledgerline_protocol::{Moment, work};
use ledgerline_storage::{Fault, Job};

use super::DecisionReplica;
use crate::decision::clearance::roll_call::RollCall;
use crate::decision::heads::Records;
use crate::decision::leader::DecisionLeader;
use crate::decision::outcomes::Record;

impl DecisionReplica {
    /// How many attempts are in progress here.
    pub fn attempts(&self) -> usize {
        self.decision_leader.as_ref().map_or(0, DecisionLeader::attempts)
    }

    pub fn parked(&self) -> usize {
        self.decision_leader.as_ref().map_or(0, |it| it.load.parked())
    }

    /// `None` unless it leads, since a replica that has just started may have applied little.
    pub fn logged_ms(&self, retention_ms: u64) -> Option<u64> {
        self.state.horizon.date_ms(retention_ms).filter(|_| self.replica.is_serving())
    }

    /// About how long a commit waits for this group's log and then for a shard's tally, however few commits there are.
    /// Only a leader can tell that the shards' disks are slower than its own.
    pub fn log_wait(&self, now: Moment) -> std::time::Duration {
        let sync = self.replica.recent_write();
        let asked = self.decision_leader.as_ref().and_then(|it| it.telling.progress().0);
        SYNCS_OF_A_DECISION * sync + (SYNCS_OF_A_TALLY * sync).max(now - asked.unwrap_or(now))
    }

    pub fn newest_commit(&self) -> Timestamp {
        self.state.newest
    }

    /// The same with the entries that a follower has yet to apply, which its leader may have.
    pub fn newest_logged(&mut self) -> Timestamp {
        let end = self.replica.stored_end();
        let ((term, index), newest) = self.unapplied;
        if !self.replica.is_serving() && end != (term, index) {
            let last_commit = |entry: Vec<u8>| {
                work::charge(entry.len() as u64 / 2);
                let mut records = Records::of(&entry).map(|it| it.expect("checksummed")).peekable();
                match records.peek() {
                    Some(&Record::Newest(at)) => Some(at),
                    _ => records.filter_map(|it| it.timestamp()).max(),
                }
            };
            let mut unread = self.replica.unapplied_after(if term == end.0 { index } else { 0 });
            self.unapplied = (end, newest.max(unread.find_map(last_commit).unwrap_or_default()));
        }
        let newest = self.state.newest.max(self.unapplied.1);
        let is_covered =
            |entry: Vec<u8>| Records::of(&entry).flatten().all(|it| it.timestamp() <= Some(newest));
        debug_assert!(
            self.replica.is_serving()
                || self.replica.unapplied_after(0).next().is_none_or(is_covered),
            "the notary knows of every commit in the log"
        );
        newest
    }

    pub fn status(&self, now: Moment) -> ReplicaStatus {
        let in_flight = self.decision_leader.as_ref().map_or(0, DecisionLeader::in_flight) as u64;
        let throttled =
            self.decision_leader.as_ref().map_or_else(Vec::new, |it| it.load.throttled());
        let kept = self.state.feeds.commits() as u64;
        let roll_call = self.clearance.roll_call();
        let missing_bodies = self.decision_leader.as_ref().and_then(DecisionLeader::missing_bodies);
        let halt = roll_call.and_then(RollCall::halt).or(missing_bodies);
        let awaited = roll_call.map_or_else(Vec::new, |it| it.awaited(now));
        let is_contradicted = roll_call.is_some_and(RollCall::is_contradicted);
        let stats = DecisionStats {
            halt,
            awaited,
            is_contradicted,
            in_flight,
            throttled,
            kept,
            archive_age_s: self.state.holds.archive_age_s(),
            ..self.stats.clone()
        };
        let work = Work::Decision(stats.into());
        ReplicaStatus { serving: self.is_serving(now), ..self.replica.status(work) }
    }

    pub fn digest(&self) -> Job<Result<u64, Fault>> {
        self.state.digest(self.replica.table())
    }
}
