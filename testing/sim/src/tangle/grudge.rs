//! Which messages are held back, and until when.

use ledgerline_model::{GroupId, NodeId};
use ledgerline_node::Message;
use ledgerline_protocol::{self as protocol, ToCoordinator, ToShard};

use crate::Time;
use crate::cluster::network::Link;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Prepare,
    Finish,
    Read,
    Page,
    Superseded,
    Survey,
    Reply,
    Inquiry,
    Fence,
    Surveyed,
    Readings,
    Stamp,
    Stamped,
    Leads,
    Request,
    Response,
    Reminder,
    Raft,
}

impl Kind {
    /// Those that matter most are here more than once.
    #[rustfmt::skip]
    pub const WEIGHTED: [Self; 25] = {
        use Kind::*;
        [
            Prepare, Prepare, Prepare, Finish, Finish, Read, Page, Superseded, Survey, Reply, Reply,
            Inquiry, Fence, Fence, Surveyed, Readings, Stamp, Stamped, Stamped, Leads, Request,
            Response, Reminder, Raft, Raft,
        ]
    };

    fn of(message: &Message) -> Option<Self> {
        use protocol::Message::{Coordinator, Leads, Request, Response, Shard, WhoLeads};
        let message = match message {
            Message::Protocol(message) => message,
            Message::Replica(..) => return Some(Self::Raft),
            _ => return None,
        };
        Some(match message {
            Shard(ToShard::Prepare(_)) => Self::Prepare,
            Shard(ToShard::Finish(_)) => Self::Finish,
            Shard(ToShard::Read(_)) => Self::Read,
            Shard(ToShard::Page(_) | ToShard::Extent(_) | ToShard::Closed(_)) => Self::Page,
            Shard(ToShard::Superseded(_)) => Self::Superseded,
            Shard(ToShard::Survey(_) | ToShard::RollCall(..)) => Self::Survey,
            Coordinator(ToCoordinator::Reply(..)) => Self::Reply,
            Coordinator(ToCoordinator::Inquire(_) | ToCoordinator::Relay { .. }) => Self::Inquiry,
            Coordinator(ToCoordinator::Fence(_)) => Self::Fence,
            Coordinator(
                ToCoordinator::Surveyed { .. } | ToCoordinator::SurveyedByLeader { .. },
            ) => Self::Surveyed,
            Coordinator(ToCoordinator::Readings { .. }) => Self::Readings,
            Coordinator(ToCoordinator::Stamp { .. }) => Self::Stamp,
            Coordinator(ToCoordinator::Stamped { .. }) => Self::Stamped,
            Coordinator(ToCoordinator::Reminder { .. }) => Self::Reminder,
            Leads(..) | WhoLeads(..) => Self::Leads,
            Request(..) => Self::Request,
            Response(..) => Self::Response,
            _ => return None,
        })
    }
}

/// `None` stands for any.
#[derive(Clone, Debug)]
pub struct Grudge {
    pub kind: Kind,
    /// Only for Raft's messages.
    pub group: Option<GroupId>,
    pub from: Option<NodeId>,
    pub to: Option<NodeId>,
    pub percent: u32,
    pub until: Time,
}

impl Grudge {
    pub fn new(kind: Kind, until: Time) -> Self {
        Self { kind, group: None, from: None, to: None, percent: 100, until }
    }

    pub fn from(self, node: NodeId) -> Self {
        Self { from: Some(node), ..self }
    }

    pub fn to(self, node: NodeId) -> Self {
        Self { to: Some(node), ..self }
    }

    /// Keeps a replica from the rest of its group, and from nobody else.
    pub fn around(node: NodeId, group: GroupId, until: Time) -> [Self; 2] {
        let raft = Self { group: Some(group), ..Self::new(Kind::Raft, until) };
        [raft.clone().from(node), raft.to(node)]
    }

    pub fn fits(&self, (from, to): Link, message: &Message) -> bool {
        Kind::of(message) == Some(self.kind)
            && self.from.is_none_or(|it| it == from)
            && self.to.is_none_or(|it| it == to)
            && self.group.is_none_or(|it| matches!(message, Message::Replica(of, _) if *of == it))
    }
}
