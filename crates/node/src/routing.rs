//! Where each message of the protocol goes, and who may send it.

use std::mem;

use ledgerline_model::layout::Pool;
use ledgerline_model::{GroupId, NodeId, Topology};
use ledgerline_protocol::{
    self as protocol, AboutCensus, AboutLayout, AboutSuccession, Leader, NodeReport, ToShard,
};
use ledgerline_storage::Fault;

use crate::{Message, Node, Output, Role, digests::Asker};

impl Node {
    /// Returns whether any message was for this node itself.
    pub(crate) fn dispatch(&mut self, output: &mut Output) -> Result<bool, Fault> {
        if let Role::Coordinator(coordinator) = &mut self.role {
            if self.outbox.is_empty() {
                mem::swap(&mut self.outbox, coordinator.outbox());
            }
            self.outbox.append(coordinator.outbox());
        } else if let Role::Store(shard) = &mut self.role {
            shard.sign(&mut self.outbox);
        }
        let mut any_own = false;
        let mut outbox = mem::take(&mut self.outbox);
        for (to, message) in outbox.drain(..) {
            if to == self.me {
                any_own = true;
                self.route(to, message)?;
            } else {
                if let protocol::Message::WhoLeads(group, _) = message {
                    self.placement.note_doubt(group);
                }
                let message = message.among(self.topology.layout().last_joined());
                let (to, message) = match &self.role {
                    Role::Coordinator(coordinator) => coordinator.route(to, message),
                    Role::Store(_) | Role::Spare => (to, message),
                };
                output
                    .messages
                    .push((to, Message::between(&self.topology, [self.me, to], message)));
            }
        }
        // Its room is kept for the next turn.
        outbox.append(&mut self.outbox);
        self.outbox = outbox;
        if let Role::Coordinator(coordinator) = &mut self.role {
            self.responses.append(coordinator.responses());
        }
        Ok(any_own)
    }

    pub(crate) fn route(&mut self, from: NodeId, message: protocol::Message) -> Result<(), Fault> {
        use protocol::Message::*;
        let sender_shard = self.topology.shard_of(from);
        let sender_is_in = |group| is_member(&self.topology, from, group);
        match (message, &mut self.role) {
            _ if self.topology.pool_of(from) == Pool::Removed => {}
            (Frame(frame), Role::Store(_)) if self.topology.is_coordinator(from) => {
                self.surf.note_frame(from);
                self.tell_shard(from, frame.parts())?;
            }
            (Replies(replies), Role::Coordinator(coordinator)) => {
                if let Some(shard) = sender_shard {
                    self.placement.note_vote(shard, from);
                    coordinator.handle_replies(from, shard, replies);
                }
            }
            (Layout(AboutLayout::Present(group, nonce, layout)), Role::Coordinator(it)) => {
                it.handle_present(from, group, nonce, layout);
            }
            (Layout(AboutLayout::Forgotten(layout)), _)
                if self.topology.is_coordinator(from) || !self.topology.has_node(from) =>
            {
                self.handle_forgotten_node(layout);
            }
            (Layout(message), _) => {
                let answer = self.layout_news.handle(from, message, &self.topology, self.now);
                self.outbox.extend(answer.map(|it| (from, Layout(it))));
            }
            (Census(AboutCensus::Ask(round, pin)), role) if self.topology.is_coordinator(from) => {
                if let Role::Store(shard) = role {
                    shard.pin(pin);
                    if pin.is_some() {
                        let horizon = AboutCensus::Horizon(shard.replica.group(), shard.horizon());
                        self.outbox.push((from, Census(horizon)));
                    }
                }
                for replica in role.replicas() {
                    if let Some(bytes) = replica.cramped_bytes() {
                        let cramped = AboutCensus::Cramped(round, replica.group(), bytes);
                        self.outbox.push((from, Census(cramped)));
                    }
                }
                let replicas = role.report();
                let report = NodeReport { layout: self.topology.version(), replicas };
                self.outbox.push((from, Census(AboutCensus::Answer(round, report))));
            }
            (Census(AboutCensus::Answer(round, report)), Role::Coordinator(it)) => {
                it.handle_report(from, round, report);
            }
            (Census(AboutCensus::Horizon(shard, horizon)), Role::Coordinator(it)) => {
                it.handle_horizon(from, shard, horizon);
            }
            (Census(AboutCensus::AskRoom(round)), _) if self.topology.is_coordinator(from) => {
                let room = AboutCensus::Room(round, self.holdings.room_bytes());
                self.outbox.push((from, Census(room)));
            }
            (Census(AboutCensus::Cramped(round, group, bytes)), Role::Coordinator(it)) => {
                it.handle_cramped(from, round, group, bytes);
            }
            (Census(AboutCensus::Room(round, bytes)), Role::Coordinator(it)) => {
                it.handle_room(from, round, bytes);
            }
            (Census(AboutCensus::Overdue(absences)), Role::Coordinator(it)) => {
                it.handle_absences(from, absences);
            }
            (Census(AboutCensus::RollCall(call)), role) if self.topology.is_coordinator(from) => {
                if let (Role::Coordinator(it), true) =
                    (&mut *role, self.catalogs_term.is_news(call))
                {
                    it.handle_open_catalog();
                }
                let recollection = self.catalogs_term.answer(call, role, &self.topology);
                self.outbox.push((from, Census(AboutCensus::Present(call, recollection.into()))));
            }
            (Census(AboutCensus::Present(call, recollection)), Role::Coordinator(it)) => {
                it.handle_recollection(from, call, &recollection);
            }
            // A spare only answers operators. From here on, a sender without a shard is trusted.
            (message, _)
                if sender_shard.is_none()
                    && self.topology.pool_of(from) != Pool::Coordinators
                    && !matches!(message, Response(..)) => {}
            // Otherwise a takeover would end without their feeds. It asks again, and has the layout by then.
            (Among(last, answer), _) if Some(last) <= self.topology.layout().last_joined() => {
                self.route(from, (*answer).into())?;
            }
            (Among(..), _) => protocol::probe!("a shard lacks the layout for a fence's answer"),
            (Shard(message), _) => self.tell_shard(from, std::iter::once(message))?,
            (Coordinator(message), Role::Coordinator(coordinator)) => {
                if let (
                    protocol::ToCoordinator::Reply(..) | protocol::ToCoordinator::Pledges(_),
                    Some(shard),
                ) = (&message, sender_shard)
                {
                    self.placement.note_vote(shard, from);
                }
                coordinator.handle(from, sender_shard, message);
            }
            (Succession([theirs, own], message), Role::Store(shard))
                if sender_shard == Some(theirs) && shard.replica.group() == own =>
            {
                shard.handle_succession(from, theirs, *message);
            }
            (Succession([heir, _], message), Role::Coordinator(it))
                if sender_shard == Some(heir) =>
            {
                if let AboutSuccession::Report(report) = *message {
                    it.handle_heir_report(heir, report);
                }
            }
            (WhoLeads(group, asked), role) => {
                if let Some(term) = role.leader(group).and_then(|it| it.term()) {
                    self.outbox.push((from, Leads(group, term)));
                    let answered = (from, protocol::ToCoordinator::Answered(asked).into());
                    self.outbox.extend(matches!(role, Role::Store(_)).then_some(answered));
                }
            }
            (Leads(group, term), Role::Coordinator(coordinator)) if sender_is_in(group) => {
                coordinator.handle_leads(group, Leader { node: from, term });
            }
            (Leads(group, term), Role::Store(shard))
                if sender_is_in(group) && sender_shard.is_none() =>
            {
                shard.handle_new_term(group, term);
            }
            (Request(id, protocol::Request::Admin(_, admin), timeout), _)
                if sender_shard.is_none() =>
            {
                self.administer(
                    admin,
                    Asker { id, via: Some(from), deadline: self.now + timeout },
                )?;
            }
            (Request(id, request, timeout), Role::Coordinator(it)) if sender_shard.is_none() => {
                it.handle_request(from, id, request, timeout)?;
            }
            (Detour(detour), Role::Coordinator(_)) if sender_shard.is_none() => {
                if detour.to != self.me {
                    self.outbox.push((detour.to, Detour(detour)));
                } else if let Ok(message) = protocol::codec::decode(&detour.body) {
                    self.route(detour.from, message)?;
                }
            }
            (Response(id, response), Role::Coordinator(it)) => {
                it.handle_response(from, id, response)
            }
            _ => {}
        }
        Ok(())
    }

    fn tell_shard(
        &mut self,
        from: NodeId,
        messages: impl Iterator<Item = ToShard>,
    ) -> Result<(), Fault> {
        let Role::Store(shard) = &mut self.role else { return Ok(()) };
        let group = shard.replica.group();
        let allowed = messages.filter(|it| may_tell_shard(&self.topology, from, group, it));
        shard.handle_batch(from, allowed, &mut self.outbox)
    }
}

/// The group's id comes from a message, and may be anything.
fn is_member(topology: &Topology, node: NodeId, group: GroupId) -> bool {
    topology.find_group(group).is_some_and(|it| it.members.contains(&node))
}

fn may_tell_shard(topology: &Topology, from: NodeId, shard: GroupId, message: &ToShard) -> bool {
    let is_peer = || is_member(topology, from, shard);
    let is_decision_group = |group| {
        is_member(topology, from, group)
            && topology.decision_groups().iter().any(|it| it.id == group)
    };
    match message {
        // A shard votes for a new group only once its layout has the switch. Nothing else would show an old group on
        // old disks that the id is another's.
        ToShard::Prepare(prepare) => {
            let group = prepare.attempt.group;
            is_member(topology, from, group)
                && topology.decision_groups_at(u64::MAX).iter().any(|it| it.id == group)
        }
        ToShard::Finish(finish) => is_decision_group(finish.attempt.group) || is_peer(),
        ToShard::Inquire(_) | ToShard::Fence(_) => is_peer(),
        ToShard::Read(_)
        | ToShard::PledgedRead(..)
        | ToShard::Acknowledge(..)
        | ToShard::Greeting
        | ToShard::Cleared(_)
        | ToShard::Superseded(_)
        | ToShard::DateReached(_) => topology.is_coordinator(from),
        ToShard::Survey(group)
        | ToShard::Tally(group, _)
        | ToShard::Retally(group, _)
        | ToShard::ShorterFeed(group, _) => is_decision_group(*group),
        // A new group joins only once it serves.
        ToShard::RollCall(group, _) => {
            is_decision_group(*group)
                || is_member(topology, from, *group) && topology.layout().has_yet_to_join(*group)
        }
        ToShard::Closed(closed) => closed.shard == shard && topology.is_coordinator(from),
        ToShard::Extent(extent) => is_decision_group(extent.group) || is_peer(),
        ToShard::Probe(attempt) => is_decision_group(attempt.group),
        ToShard::Page(page) => {
            topology.is_coordinator(from) && is_member(topology, from, page.group) || is_peer()
        }
    }
}
