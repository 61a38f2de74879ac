//! What the clearance is shown, and what it can see.

use ledgerline_model::status::Halt;
use ledgerline_model::{GroupId, NodeId, Term, Topology};
use ledgerline_protocol::tally::{AboutTallies, Tally};
use ledgerline_protocol::{FeedOffset, LayoutMark, Moment, Nonce, ShardMemory};
use ledgerline_replica::Replica;

use super::restarts::Life;
use crate::Shared;
use crate::decision::leader::Telling;
use crate::decision::outcomes::State;

pub enum Evidence {
    /// This replica leads that term, and has applied all earlier entries.
    Elected(Term),
    Deposed,
    TurnBegins,
    /// The turn has applied what it will.
    TurnEnds,
    /// It may be time to look for members that have restarted.
    Time,
    /// A shard is about to be told [whether the group has known a leader of it](super::Clearance::has_known_a_leader_of).
    Glance,
    /// That node is taking the shard over.
    Takeover(GroupId, NodeId),

    /// The leader of that term, perhaps this replica, says that it serves.
    Serves(Term),
    /// That node says that it leads, and has halted.
    Halted(NodeId, Halt),

    /// To a roll call, once a majority has confirmed that leader.
    LeadersAnswer {
        shard: GroupId,
        nonce: Nonce,
        reached: FeedOffset,
        memory: ShardMemory,
    },
    /// From a member of a shard that has no leader.
    ReplicasAnswer {
        holder: (GroupId, NodeId),
        nonce: Nonce,
        logged: FeedOffset,
        term: Term,
        layout: LayoutMark,
    },
    SparesAnswer {
        spare: NodeId,
        nonce: Nonce,
        layout: LayoutMark,
    },
    Tally(GroupId, Tally, AboutTallies),
    /// The shard ignores this leader, since it has heard of that term.
    Ignored(GroupId, Term),

    /// An operator accepts what the leader has found to be lost.
    Vouch,
    /// An operator says not to wait for silent shards. It leads to no action unless the leader was waiting for just that.
    Excuse,

    /// For [`DrawLeap`](super::Action::DrawLeap).
    Leap(Term),
    /// For [`LookAgain`](super::Action::LookAgain).
    Acted,
}

pub struct View<'a> {
    pub replica: &'a Replica,
    pub state: &'a State,
    /// If it has a decision leader.
    pub telling: Option<&'a Telling>,
    pub shared: &'a Shared,
}

impl View<'_> {
    pub(super) fn now(&self) -> Moment {
        self.shared.clock.now
    }

    pub(super) fn topology(&self) -> &Topology {
        &self.shared.topology
    }

    pub(super) fn feed_end(&self, shard: GroupId) -> FeedOffset {
        self.state.feeds.end_of([self.replica.group(), shard], self.topology())
    }

    /// Of each member. It changes when that replica restarts, or finds that it has lost data.
    pub(super) fn lives(&self) -> Vec<Life> {
        self.replica.seen().iter().map(|it| (it.generation, it.life)).collect()
    }
}
