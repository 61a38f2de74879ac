//! A replica's inputs wait here while it is lent to its group's thread, so that the core thread need not.
//!
//! To the replica they have only been slow on their way. A failed disk job never waits, since nothing may leave after it.

use std::collections::BTreeSet;

use ledgerline_model::{GroupId, NodeId};
use ledgerline_protocol::probe;
use ledgerline_replica::{Done, Envelope};
use ledgerline_storage::Fault;

use crate::{Node, Role};

/// With more, the core thread waits for the replica after all.
const MOST_HELD: usize = 256;

#[expect(clippy::large_enum_variant, reason = "few are held, and most are delivered at once")]
pub enum Input {
    Message(NodeId, Box<Envelope>),
    Done(Done),
    Gone(NodeId),
}

impl Node {
    pub(crate) fn tell_replica(&mut self, group: GroupId, input: Input) -> Result<(), Fault> {
        let has_failed = matches!(&input, Input::Done(done) if done.has_failed());
        if !has_failed && self.held.len() < MOST_HELD && self.is_lent(group) {
            probe!("an input waits for a lent replica");
            self.held.push((group, input));
            return Ok(());
        }
        self.release(group)?;
        self.deliver(group, input)
    }

    /// A hint that the peer's process is gone: its connection was closed or refused. It only
    /// makes an election start sooner, so it may be wrong.
    ///
    /// A leader's last messages would undo the news, so whoever has yet to hear those hears it again afterwards.
    pub fn handle_peer_gone(&mut self, peer: NodeId) {
        self.role.replicas().for_each(|replica| replica.handle_peer_gone(peer));
        let behind = BTreeSet::from_iter(self.held.iter().map(|it| it.0));
        self.held.extend(behind.into_iter().map(|group| (group, Input::Gone(peer))));
    }

    /// A replica that has been taken back must hear what has arrived before it counts a tick.
    pub(crate) fn release_to_returned_replicas(&mut self) -> Result<(), Fault> {
        while let Some(group) = self.returned_replica() {
            self.release(group)?;
        }
        Ok(())
    }

    /// One that is back, and has inputs waiting.
    pub(crate) fn returned_replica(&mut self) -> Option<GroupId> {
        let Role::Coordinator(coordinator) = &self.role else { return None };
        self.held.iter().map(|it| it.0).find(|&group| !coordinator.is_away(group))
    }

    fn is_lent(&mut self, group: GroupId) -> bool {
        let Role::Coordinator(coordinator) = &mut self.role else { return false };
        coordinator.is_lent(group)
    }

    fn release(&mut self, group: GroupId) -> Result<(), Fault> {
        let inputs = Vec::from_iter(self.held.extract_if(.., |it| it.0 == group));
        inputs.into_iter().try_for_each(|(_, input)| self.deliver(group, input))
    }

    fn deliver(&mut self, group: GroupId, input: Input) -> Result<(), Fault> {
        match input {
            Input::Message(from, envelope) => self.deliver_message(group, from, *envelope),
            Input::Done(done) => self.deliver_done(group, done)?,
            Input::Gone(peer) => {
                self.role.replica(group).into_iter().for_each(|it| it.handle_peer_gone(peer));
            }
        }
        Ok(())
    }
}
