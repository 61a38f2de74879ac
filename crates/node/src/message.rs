//! What one node sends to another.
//!
//! The messages of two-phase commit name no shard: a store node has only one. But a node may come to hold another,
//! and whoever has not heard of that would take its votes and readings for the first shard's. So once a node has
//! [served](ledgerline_model::layout::NodeRecord::has_served), its messages name the shard in both directions.
//! The receiver drops one that it would have named otherwise.

use ledgerline_model::{GroupId, NodeId, Timestamp, Topology};
use ledgerline_protocol as protocol;
use ledgerline_replica::Envelope;
use serde::{Deserialize, Serialize};

use crate::{bequests, placement};

/// Encoded with `ledgerline_protocol::codec`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Boxed, because these are few and large, and every other message would be copied at their size.
    Replica(GroupId, Box<Envelope>),
    Protocol(protocol::Message),
    Placement(GroupId, placement::Signal),
    OfShard(GroupId, protocol::Message),
    /// Between a newcomer with that tenure and its predecessor. It needs cluster version 15.
    Bequest(GroupId, Timestamp, Box<bequests::Signal>),
}

impl Message {
    pub fn protocol(&self) -> Option<&protocol::Message> {
        match self {
            Self::Protocol(message) | Self::OfShard(_, message) => Some(message),
            Self::Replica(..) | Self::Placement(..) | Self::Bequest(..) => None,
        }
    }

    /// See [`protocol::Message::plain`].
    pub fn plain(self) -> Self {
        match self {
            Self::Protocol(message) => Self::Protocol(message.plain()),
            Self::OfShard(shard, message) => Self::OfShard(shard, message.plain()),
            other => other,
        }
    }

    pub(crate) fn parts(self) -> Vec<Self> {
        match self {
            Self::Protocol(whole) => whole.parts().into_iter().map(Self::Protocol).collect(),
            Self::OfShard(shard, whole) => {
                whole.parts().into_iter().map(|part| Self::OfShard(shard, part)).collect()
            }
            Self::Replica(..) | Self::Placement(..) | Self::Bequest(..) => vec![self],
        }
    }

    pub(crate) fn between(
        topology: &Topology,
        ends: [NodeId; 2],
        message: protocol::Message,
    ) -> Self {
        match shard_to_name(topology, ends, &message) {
            Some(shard) => Self::OfShard(shard, message),
            None => Self::Protocol(message),
        }
    }

    /// Whether the sender meant the shard that this layout would have it mean.
    pub fn fits(&self, topology: &Topology, ends: [NodeId; 2]) -> bool {
        let named = if let Self::OfShard(shard, _) = self { Some(*shard) } else { None };
        self.protocol().is_none_or(|message| shard_to_name(topology, ends, message) == named)
    }
}

fn shard_to_name(
    topology: &Topology,
    ends: [NodeId; 2],
    message: &protocol::Message,
) -> Option<GroupId> {
    use protocol::Message::{Census, Layout, Request, Response, Succession};
    let node = ends.into_iter().find(|&node| topology.has_served(node))?;
    let is_about_the_node = matches!(message, Census(_) | Layout(_) | Request(..) | Response(..));
    (!is_about_the_node && !matches!(message, Succession(..)))
        .then(|| topology.shard_of(node).unwrap_or(GroupId::NONE))
}
