//! What a script's filter can ask about a message.
//!
//! Scripts name a kind of message here, and never its spelling. So when the protocol renames or replaces
//! a message, this file stops compiling, where a filter on text would quietly hold nothing back. A new
//! message that does the job of an old one, such as a batch, must be added to that one's pattern.

use std::{cell::OnceCell, ops::Deref};

use ledgerline_model::{GroupId, Outcome};
use ledgerline_node::Message::{self, Placement, Protocol, Replica};
use ledgerline_protocol::Message::{Coordinator, Leads, Shard, WhoLeads};
use ledgerline_protocol::closing::AboutClosing;
use ledgerline_protocol::{
    self as protocol, Decision, FeedOffset, Fence, Finish, Page, PageSize, Reply, Request,
    Response, ToCoordinator, ToShard,
};

/// A message on its way. A detour's body is not looked into.
pub struct Sent<'a> {
    message: &'a Message,
    text: OnceCell<String>,
}

/// Defines a predicate for each pattern of a message between coordinators and shards.
macro_rules! kinds {
    ($($name:ident: $pattern:pat,)*) => {$(
        pub fn $name(&self) -> bool {
            matches!(self.message, Protocol($pattern))
        }
    )*};
}

impl<'a> Sent<'a> {
    pub fn new(message: &'a Message) -> Self {
        Self { message, text: OnceCell::new() }
    }

    kinds! {
        is_prepare: Shard(ToShard::Prepare(_)),
        is_reply: Coordinator(ToCoordinator::Reply(..)),
        is_vote: Coordinator(ToCoordinator::Reply(_, Reply::Voted(_))),
        is_pick: Coordinator(ToCoordinator::Reply(_, Reply::Picked(_))),
        is_stamp: Coordinator(ToCoordinator::Stamp { .. }),
        is_stamped: Coordinator(ToCoordinator::Stamped { .. }),
        is_finish: Shard(ToShard::Finish(_)),
        carries_a_finish: Shard(ToShard::Finish(_)) | Coordinator(ToCoordinator::Relay { .. }),
        is_inquiry: Shard(ToShard::Inquire(_)) | Coordinator(ToCoordinator::Inquire(_)),
        is_page: Shard(ToShard::Page(_)),
        is_full_page: Shard(ToShard::Page(Page { size: PageSize::Full, .. })),
        is_extent: Shard(ToShard::Extent(_)),
        is_fence_of_an_era: Coordinator(ToCoordinator::Fence(Fence { size: PageSize::Extent, .. })),
        is_word_of_closings: Shard(ToShard::Closed(_)),
        is_reopen: Coordinator(ToCoordinator::Closing(AboutClosing::Reopen(_))),
        is_tally: Shard(ToShard::Tally(..)),
        is_roll_call: Shard(ToShard::RollCall(..)),
        is_surveyed: Coordinator(ToCoordinator::Surveyed { .. }),
        is_surveyed_by_leader: Coordinator(ToCoordinator::SurveyedByLeader { .. }),
        is_surveyed_alone: Coordinator(ToCoordinator::SurveyedAlone { .. }),
        is_about_who_leads: Leads(..) | WhoLeads(..),
        is_reminder: Coordinator(ToCoordinator::Reminder { .. }),
        is_recollection: protocol::Message::Census(protocol::AboutCensus::Present(..)),
        is_echo: Coordinator(ToCoordinator::Echo { .. }),
        is_relayed_read: Coordinator(ToCoordinator::RelayRead(..)),
        is_relayed_readings: Coordinator(ToCoordinator::RelayedReadings { .. }),
        is_forwarded_commit: protocol::Message::Request(_, Request::Commit(_), _),
        is_forwarded_resolve:
            protocol::Message::Request(_, Request::Resolve(..) | Request::Resolves(_) | Request::ResolveAsAdmin(..), _),
        is_forwarded_registration: protocol::Message::Request(_, Request::Register { .. }, _),
        is_forwarded_order:
            protocol::Message::Request(_, Request::Reshape(_) | Request::Pin(_) | Request::Stamped(_) | Request::Aged(..), _),
        is_committed_response:
            protocol::Message::Response(_, Response::Decided(Outcome::Committed(_)) | Response::Claimed(..)),
    }

    pub fn is_any_survey_answer(&self) -> bool {
        self.is_surveyed() || self.is_surveyed_by_leader() || self.is_surveyed_alone()
    }

    /// Whether it finishes an attempt of this decision group.
    pub fn is_finish_of(&self, group: GroupId) -> bool {
        self.finish().is_some_and(|finish| finish.attempt.group == group)
    }

    /// Whether it finishes the commit that is at this offset of its feed.
    pub fn is_commit_at(&self, offset: FeedOffset) -> bool {
        let decision = self.finish().map(|finish| finish.decision);
        matches!(decision, Some(Decision::Commit { place, .. }) if place == offset)
    }

    pub fn is_fence(&self) -> bool {
        self.fence().is_some()
    }

    pub fn is_fence_of(&self, group: GroupId) -> bool {
        self.fence().is_some_and(|fence| fence.group == group)
    }

    pub fn is_about_the_leader_of(&self, group: GroupId) -> bool {
        matches!(self.message, Protocol(Leads(it, _) | WhoLeads(it, _)) if *it == group)
    }

    /// Whether it is about this decision group's attempts or feeds. The group's surveys and roll calls
    /// do not count, but their answers do.
    pub fn concerns(&self, group: GroupId) -> bool {
        let Protocol(message) = self.message else { return false };
        match message {
            Shard(ToShard::Prepare(prepare)) => prepare.attempt.group == group,
            Shard(ToShard::Page(page)) => page.group == group,
            Shard(ToShard::Extent(extent)) => extent.group == group,
            Shard(ToShard::Probe(attempt)) | Coordinator(ToCoordinator::Reply(attempt, _)) => {
                attempt.group == group
            }
            Shard(ToShard::Inquire(it)) | Coordinator(ToCoordinator::Inquire(it)) => {
                it.group == group
            }
            Coordinator(ToCoordinator::Relay { finishes, .. }) => {
                finishes.iter().any(|finish| finish.attempt.group == group)
            }
            Coordinator(
                ToCoordinator::Surveyed { group: it, .. }
                | ToCoordinator::SurveyedByLeader { group: it, .. }
                | ToCoordinator::SurveyedAlone { group: it, .. },
            ) => *it == group,
            _ => self.is_finish_of(group) || self.is_fence_of(group),
        }
    }

    pub fn is_between_replicas(&self) -> bool {
        matches!(self.message, Replica(..))
    }

    /// Whether it passes between two replicas of this group.
    pub fn is_within(&self, group: GroupId) -> bool {
        matches!(self.message, Replica(it, _) if *it == group)
    }

    pub fn is_placement(&self) -> bool {
        matches!(self.message, Placement(..))
    }

    fn finish(&self) -> Option<&Finish> {
        let Protocol(Shard(ToShard::Finish(finish))) = self.message else { return None };
        Some(finish)
    }

    fn fence(&self) -> Option<&Fence> {
        match self.message.protocol()? {
            Shard(ToShard::Fence(it)) | Coordinator(ToCoordinator::Fence(it)) => Some(it),
            _ => None,
        }
    }
}

/// The message's debug text. The types of replicas' messages and of placement's signals are private to
/// their crates, so a script can tell those apart only by this.
impl Deref for Sent<'_> {
    type Target = str;

    fn deref(&self) -> &str {
        self.text.get_or_init(|| format!("{:?}", self.message))
    }
}
