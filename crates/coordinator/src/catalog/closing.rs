//! The catalog's part in [closing](ledgerline_protocol::closing) a decision group.

use std::{sync::Arc, time::Duration};

use ledgerline_model::{ByGroup, Group, GroupId, NodeId, Term, Timestamp};
use ledgerline_protocol::closing::{AboutClosing, Closed};
use ledgerline_protocol::{Every, Moment, Nonce, ToCoordinator, ToShard, probe};
use ledgerline_replica::{Callers, Replica};
use serde::{Deserialize, Serialize};

use crate::Shared;
use crate::catalog::census::Census;

/// A group that has announced no leader for so long is closed. An ordinary election takes under half of it.
const SILENCE: Duration = Duration::from_secs(1);
/// The same if a majority has begun an election. On slow disks, to reopen it would take as long again.
const ELECTION_SILENCE: Duration = Duration::from_secs(3);
/// A node that is up has answered the census within this time.
const CENSUS_SILENCE: Duration = Duration::from_millis(1_200);
const TELL_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// Zero for a group that has never been closed.
    at: Timestamp,
    is_in_force: bool,
}

/// Each group's latest closing, as a replica has applied it.
pub struct Closings {
    pub latest: ByGroup<Closing>,
    telling: Every,
}

/// What the leader keeps besides.
#[derive(Default)]
pub struct Closer {
    /// With the changes that are not applied yet.
    latest: ByGroup<Closing>,
    /// The same, for timestamps. A follower may tell the shards before this leader has applied a closing.
    pub stamped: Arc<ByGroup<Timestamp>>,
    has_news: bool,
    last_reopened: ByGroup<Moment>,
    pub takeovers: Callers,
}

impl Default for Closings {
    fn default() -> Self {
        Self::new(ByGroup::default())
    }
}

impl Closings {
    pub fn new(latest: ByGroup<Closing>) -> Self {
        Self { latest, telling: Every::new(TELL_EVERY) }
    }

    pub fn is_any_in_force(&self) -> bool {
        self.latest.values().any(|it| it.is_in_force)
    }

    /// Every replica does, since the leader may be the one that a shard cannot hear.
    pub fn tell_shards(&mut self, fences: &ByGroup<Term>, shared: &mut Shared) {
        if !self.is_any_in_force() || !self.telling.is_due(shared.clock.now) {
            return;
        }
        for shard in shared.topology.clone().shards() {
            if let Some(leader) = shared.directory.leader_of(shard.id) {
                shared.send(leader.node, ToShard::Closed(self.word_for(shard.id, fences, None)));
            }
        }
    }

    fn word_for(&self, shard: GroupId, fences: &ByGroup<Term>, nonce: Option<Nonce>) -> Closed {
        let in_force = self.latest.iter().filter(|(_, it)| it.is_in_force);
        let closings = in_force.map(|(group, it)| (group, it.at)).collect();
        Closed { shard, fence: fences[shard], closings, nonce }
    }
}

impl Closer {
    /// A catalog that is not in use may be from a backup, whose closings have been lifted since.
    pub fn new(applied: &Closings, is_in_use: bool) -> Self {
        let mut latest = applied.latest.clone();
        latest.values_mut().for_each(|it| it.is_in_force &= is_in_use);
        let stamped = Arc::new(latest.iter().map(|(group, it)| (group, it.at)).collect());
        let has_news = !is_in_use && applied.is_any_in_force();
        Self { latest, stamped, has_news, ..Self::default() }
    }

    /// A group whose members say that they have a leader is left open, even if that cannot be heard or has halted.
    pub fn find_silent(&self, census: &Census, shared: &Shared) -> Option<GroupId> {
        let is_silent = |group: &&Group| {
            let may_be_led = |&node: &NodeId| {
                census.silence(node) <= CENSUS_SILENCE
                    && census.replica(group, node).is_none_or(|it| it.leader.is_some())
            };
            let last_term = shared.directory.leader_of(group.id).map(|it| it.term);
            let votes = |&&node: &&NodeId| {
                let term = census.replica(group, node).map(|it| it.term);
                census.silence(node) <= CENSUS_SILENCE && last_term.is_some() && term > last_term
            };
            let is_electing =
                group.members.quorums().elects(group.members.iter().filter(votes).count());
            shared.directory.silence_of(group.id)
                >= if is_electing { ELECTION_SILENCE } else { SILENCE }
                && !self.latest[group.id].is_in_force
                && shared.clock.now - self.last_reopened[group.id] >= SILENCE
                && !group.members.iter().any(may_be_led)
        };
        // This runs in every turn, so it looks at the members of no group that has been heard from.
        let is_quiet = |group: &&Group| shared.directory.silence_of(group.id) >= SILENCE;
        let groups = shared.topology.decision_groups().iter();
        groups.filter(is_quiet).find(is_silent).map(|group| group.id)
    }

    pub fn close(&mut self, group: GroupId, at: Timestamp) {
        probe!("the catalog closes a decision group");
        tracing::warn!(%group, "closing a decision group that has no leader");
        (self.latest[group], self.has_news) = (Closing { at, is_in_force: true }, true);
        Arc::make_mut(&mut self.stamped)[group] = at;
    }

    /// Returns whether the log has it open, and no entry on its way there could say otherwise.
    pub fn reopen(&mut self, group: GroupId, applied: &Closings, now: Moment) -> bool {
        self.last_reopened[group] = now;
        self.has_news |= std::mem::take(&mut self.latest[group].is_in_force);
        self.latest[group] == applied.latest[group]
    }

    /// The log has turned out to be old, so its closings may have been lifted since.
    pub fn lift_all(&mut self) {
        for closing in self.latest.values_mut() {
            self.has_news |= std::mem::take(&mut closing.is_in_force);
        }
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn propose(&mut self) -> Option<ByGroup<Closing>> {
        std::mem::take(&mut self.has_news).then(|| self.latest.clone())
    }

    /// It goes by the applied log alone: a takeover that hears "open" does not park, so that must be final.
    pub fn answer_takeovers(
        &mut self,
        applied: &Closings,
        fences: &ByGroup<Term>,
        replica: &Replica,
        shared: &mut Shared,
    ) {
        while replica.is_in_use()
            && let Some((to, shard, nonce)) = self.takeovers.pop_confirmed(replica)
        {
            let closed = applied.word_for(shard, fences, Some(nonce));
            match shared.topology.is_coordinator(to) {
                true => shared.send(to, ToCoordinator::Closing(AboutClosing::Relay(closed))),
                false => shared.send(to, ToShard::Closed(closed)),
            }
        }
    }
}
