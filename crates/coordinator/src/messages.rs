//! Hands each message from another node to the part that it is for, if its sender may say such a thing.

use std::time::Duration;

use ledgerline_model::{GroupId, NodeId, Timestamp, Topology, layout::ClusterVersion};
use ledgerline_protocol::{
    Absence, CatalogsCall, CensusRound, HeirReport, Inquiry, LayoutMark, Leader, NodeReport, Nonce,
    ORPHANS_AT_ONCE, Recollection, Request, RequestId, Resolves, Response, ToCoordinator, ToShard,
};
use ledgerline_protocol::{closing::AboutClosing, growth::AboutGrowth};
use ledgerline_storage::Fault;

use crate::Coordinator;
use crate::catalog::Catalog;
use crate::decision::outcomes::Decided;
use crate::decision::{self, clearance::Evidence, questions::Question};
use crate::shared::answers::Answer;

impl Coordinator {
    /// `shard` is the one that the sender is a replica of, if it is a store node.
    pub fn handle(&mut self, from: NodeId, shard: Option<GroupId>, message: ToCoordinator) {
        match (message, shard) {
            (ToCoordinator::Reply(attempt, reply), Some(shard)) => {
                self.handle_replies(from, shard, vec![(attempt, reply)]);
            }
            (ToCoordinator::Inquire(it), _) if it.attempts.len() > Inquiry::ATTEMPTS => {}
            (ToCoordinator::Inquire(inquiry), _)
                if self.speaks_for(from, inquiry.asker, inquiry.shard) =>
            {
                if let Some(decision_replica) = self.decision_replicas.find(inquiry.group) {
                    decision_replica.ask(from, Question::Inquiry(inquiry));
                }
            }
            (ToCoordinator::Orphans(group, txns), _) if txns.len() <= ORPHANS_AT_ONCE => {
                let version = self.shared.topology.layout().versions.active;
                if let Some(decision_replica) = self.decision_replicas.find(group)
                    && version >= ClusterVersion::ORPHANS
                {
                    decision_replica.handle_orphans(txns, shard.is_some(), &mut self.shared);
                }
            }
            // Its feed has yet to begin.
            (ToCoordinator::Fence(it), _)
                if self.shared.topology.lineage().is_waiting(it.shard) => {}
            (ToCoordinator::Fence(fence), _) if self.speaks_for(from, fence.asker, fence.shard) => {
                if let Some(decision_replica) = self.decision_replicas.find(fence.group) {
                    decision_replica.ask(from, Question::Fence(fence));
                } else if let (Some(catalog), Topology::CATALOG) = (&mut self.catalog, fence.group)
                {
                    catalog.handle_fence(from, fence, &mut self.shared);
                }
            }
            (ToCoordinator::Relay { to, shard, finishes }, None) => {
                decision::deliver(to, shard, finishes, &mut self.shared);
            }
            (ToCoordinator::Surveyed { group, logged, term }, Some(shard)) => {
                if let Some(decision_replica) = self.decision_replicas.find(group) {
                    decision_replica.handle_surveyed((shard, term), logged, &mut self.shared);
                }
            }
            (ToCoordinator::SurveyedByLeader { group, nonce, reached, memory }, Some(shard)) => {
                self.show(group, Evidence::LeadersAnswer { shard, nonce, reached, memory });
            }
            (ToCoordinator::SurveyedAlone { group, nonce, logged, term, layout }, Some(shard)) => {
                let holder = (shard, from);
                self.show(group, Evidence::ReplicasAnswer { holder, nonce, logged, term, layout });
            }
            (ToCoordinator::Tallied(group, message), Some(shard)) => {
                let (tally, about) = *message;
                self.show(group, Evidence::Tally(shard, tally, about));
                about.plain(group).into_iter().for_each(|it| self.handle(from, Some(shard), it));
            }
            (ToCoordinator::WhoServes { group, nonce }, None) => {
                if let Some(decision_replica) = self.decision_replicas.find(group) {
                    decision_replica.handle_who_serves(from, nonce);
                }
            }
            // A catalog that may be from a backup asks again, until it has had the sender's layout too.
            (ToCoordinator::Serves { group, nonce, newest, fences, layout }, None)
                if layout <= self.shared.topology.version() =>
            {
                if let Some(catalog) = &mut self.catalog {
                    catalog.handle_serves(group, nonce, newest, &fences);
                }
            }
            (ToCoordinator::Readings { read, origin: None, result }, Some(shard))
            | (ToCoordinator::RelayedReadings { shard, read, result }, None) => {
                self.gateway.handle_readings(read, shard, result, &mut self.shared);
            }
            (ToCoordinator::Readings { read, origin: Some(to), result }, Some(shard))
                if self.shared.detours.end_relay((to, read, shard)) =>
            {
                self.shared.send(to, ToCoordinator::RelayedReadings { shard, read, result });
            }
            (ToCoordinator::RelayRead(shard, read), None) => {
                self.relay_read(from, shard, read, Vec::new());
            }
            (ToCoordinator::Stamp { batch, count }, None) => {
                self.handle_stamp(from, batch, count, None, None)
            }
            (ToCoordinator::Stamped { batch, term, stamps, seen }, None) => {
                self.handle_stamped(
                    from,
                    batch,
                    Answer { term, stamps, range: None, seen, notary: <_>::default() },
                );
            }
            (ToCoordinator::Ignored(group, term), Some(shard)) => {
                self.show(group, Evidence::Ignored(shard, term));
            }
            (ToCoordinator::Pledges(message), _) => self.handle_pledges(from, shard, *message),
            (ToCoordinator::Reminder { issued, unix_ms, believed_ms, logged_ms, links }, None) => {
                let echo = self.shared.dates.echo_in(from, &links);
                self.shared.detours.hear(from, links, self.shared.clock.now);
                self.catalog.iter_mut().for_each(|catalog| catalog.hear_of(issued));
                if self.shared.topology.is_coordinator(from) {
                    if self.shared.dates.hear(from, echo, unix_ms, believed_ms)
                        && let Some(logged_ms) = logged_ms
                    {
                        self.shared.dates.hear_of_log(logged_ms);
                    }
                    self.shared.watch_the_date();
                } else {
                    // A gateway that is in no group hears the date only by asking.
                    self.shared.send(from, self.reminder_for(from));
                }
            }
            (ToCoordinator::Stopwatch(it), None) if self.shared.topology.is_coordinator(from) => {
                self.shared.hear_a_stopwatch(from, *it);
            }
            (ToCoordinator::Answered(asked), Some(shard)) => {
                self.shared.directory.note_answer(shard, from, asked, self.shared.clock.now);
            }
            (ToCoordinator::Halted(group, halt), None) => {
                self.show(group, Evidence::Halted(from, halt));
                self.catalog.iter_mut().for_each(|catalog| catalog.handle_halted(group));
            }
            (ToCoordinator::Ping { group, count }, None) => {
                self.shared.send(from, ToCoordinator::Echo { group, count });
            }
            (ToCoordinator::Closing(message), _) => self.handle_closing(from, shard, message),
            (ToCoordinator::Echo { group, count }, None) => self.gateway.handle_echo(group, count),
            (ToCoordinator::Flooded(group), None) if self.shared.topology.is_coordinator(from) => {
                self.gateway.handle_flooded(group, self.shared.clock.now);
            }
            (ToCoordinator::WhatDate, Some(_)) if self.firing.has_room() => {
                let date = self.shared.reached();
                self.shared.out.extend(date.map(|it| (from, ToShard::DateReached(it).into())));
            }
            (ToCoordinator::Timers(offers), Some(shard)) => {
                self.firing.handle_offers(shard, offers)
            }
            (ToCoordinator::Growth(message), None) => self.handle_growth(from, *message),
            // The sender has no business sending that.
            _ => {}
        }
    }

    pub(crate) fn handle_resolves(
        &mut self,
        from: NodeId,
        mut resolves: Resolves,
        timeout: Duration,
    ) -> Result<(), Fault> {
        resolves.calls.truncate(Resolves::MOST);
        let group =
            resolves.calls.first().map(|it| self.shared.topology.decision_group_of(it.1.id));
        if let Some(group) = group.filter(|&it| !self.is_held_up(it))
            && let Some((decision_leader, mut cx)) = self.decision_leader_of(group)
        {
            decision_leader.cancel_untouched(from, &mut resolves, &mut cx);
        }
        resolves.calls.into_iter().try_for_each(|(call, txn)| {
            self.handle_request(from, call, Request::Resolve(txn, resolves.token), timeout)
        })
    }

    pub(crate) fn handle_cancelled(&mut self, from: NodeId, calls: &[RequestId]) {
        for &call in calls.iter().take(Resolves::MOST) {
            let response = Response::Decided(Decided::CANCELLED.outcome);
            self.gateway.handle_response(from, call, response, &mut self.shared);
        }
    }

    /// To that decision group's clearance, if it has a replica here. Returns whether that led to any action.
    pub(crate) fn show(&mut self, group: GroupId, evidence: Evidence) -> bool {
        self.decision_replicas.find(group).is_some_and(|it| it.observe(evidence, &mut self.shared))
    }

    pub fn handle_leads(&mut self, group: GroupId, leader: Leader) {
        self.show(group, Evidence::Serves(leader.term));
        if self.shared.directory.learn(group, leader) {
            self.gateway.handle_new_leader(group);
            if group == Topology::CATALOG {
                self.shared.timestamp_client.handle_new_leader(self.shared.clock.now);
            }
            for decision_replica in self.decision_replicas.all() {
                decision_replica.handle_new_leader(group, &self.shared.topology);
            }
        }
    }

    /// Its leader has given no timestamps to those who asked during its roll call.
    pub fn handle_open_catalog(&mut self) {
        self.shared.timestamp_client.handle_new_leader(self.shared.clock.now);
    }

    /// A spare's answer to a roll call.
    pub fn handle_present(
        &mut self,
        from: NodeId,
        group: GroupId,
        nonce: Nonce,
        layout: LayoutMark,
    ) {
        self.show(group, Evidence::SparesAnswer { spare: from, nonce, layout });
    }

    pub fn handle_report(&mut self, from: NodeId, round: CensusRound, report: NodeReport) {
        if let Some(census) = self.catalog.as_mut().and_then(Catalog::census) {
            census.note(from, round, report, &self.shared.topology);
        }
    }

    pub fn handle_cramped(&mut self, from: NodeId, round: CensusRound, group: GroupId, bytes: u64) {
        if let Some(census) = self.catalog.as_mut().and_then(Catalog::census)
            // Or a lying store could have it ask nodes that cannot read the question.
            && self.shared.topology.layout().versions.active >= ClusterVersion::CRAMPED_REPLICAS
            && self.shared.topology.find_group(group).is_some_and(|it| it.members.contains(&from))
        {
            census.rooms.note_need(from, round, group, bytes);
        }
    }

    pub fn handle_room(&mut self, from: NodeId, round: CensusRound, bytes: u64) {
        if let Some(census) = self.catalog.as_mut().and_then(Catalog::census) {
            census.rooms.note_room(from, round, bytes);
        }
    }

    pub fn handle_absences(&mut self, from: NodeId, absences: Vec<Absence>) {
        if let Some(catalog) = self.catalog.as_mut().filter(|it| it.replica.leader() == Some(from))
        {
            catalog.absences.note(absences, self.shared.clock.now);
        }
    }

    pub fn handle_recollection(
        &mut self,
        from: NodeId,
        call: CatalogsCall,
        recollection: &Recollection,
    ) {
        if let Some(catalog) = &mut self.catalog {
            catalog.handle_recollection(from, call, recollection, &mut self.shared);
        }
    }

    pub fn handle_horizon(&mut self, from: NodeId, shard: GroupId, horizon: Timestamp) {
        self.catalog.iter_mut().for_each(|it| it.note_horizon(from, shard, horizon));
    }

    pub fn handle_forgotten_node(&mut self, its_layout: LayoutMark) {
        self.shared.forgotten = self.shared.forgotten.max(its_layout);
    }

    /// Its sockets were served for so long while it read its logs. Earlier builds call only once they have read theirs.
    pub fn note_early_listening(&mut self, listened: Duration) {
        if self.shared.topology.layout().versions.active >= ClusterVersion::EARLY_CALLS {
            self.shared.listening.note_early(listened);
        }
    }

    /// Whether the group's leader has no reason left to [listen](crate::shared::listening).
    pub(crate) fn has_heard_everybody(&self, group: GroupId) -> bool {
        let mut replicas = self.decision_replicas.here();
        self.shared.listening.has_heard_all_callers()
            && replicas.any(|it| it.replica.group() == group && it.has_heard_every_spare())
    }

    pub fn handle_heir_report(&mut self, heir: GroupId, report: HeirReport) {
        if let Some(successions) = self.catalog.as_mut().and_then(Catalog::successions) {
            successions.note(heir, report, self.shared.clock.now);
        }
    }

    /// A store node speaks only for itself and its own shard. A coordinator may pass that on.
    fn speaks_for(&self, sender: NodeId, node: NodeId, shard: GroupId) -> bool {
        let topology = &self.shared.topology;
        (sender == node || topology.is_coordinator(sender))
            && topology.shards().iter().any(|it| it.id == shard && it.members.contains(&node))
    }

    fn handle_growth(&mut self, from: NodeId, message: AboutGrowth) {
        match (message, &mut self.catalog) {
            (AboutGrowth::Ratify { group, proposal, dowry }, _) => {
                if !self.is_held_up(group)
                    && let Some((decision_leader, mut cx)) = self.decision_leader_of(group)
                {
                    decision_leader.ratify(from, proposal, dowry, &mut cx);
                }
            }
            (AboutGrowth::Ratified { group, proposal, latest_ms, dowry }, Some(catalog)) => {
                catalog.handle_ratified(group, proposal, latest_ms, dowry);
            }
            (AboutGrowth::Ratified { .. }, None) => {}
        }
    }

    fn handle_closing(&mut self, from: NodeId, sender: Option<GroupId>, message: AboutClosing) {
        match (message, &mut self.catalog) {
            (AboutClosing::WhichAreClosed(shard, nonce), Some(catalog))
                if sender.is_none_or(|it| it == shard) =>
            {
                catalog.handle_which_are_closed(from, shard, nonce, &mut self.shared);
            }
            _ if sender.is_some() => {}
            (AboutClosing::Relay(closed), _) => {
                let members = self.shared.topology.find_group(closed.shard).map(|it| it.members);
                for member in members.into_iter().flatten() {
                    self.shared.send(member, ToShard::Closed(closed.clone()));
                }
            }
            (AboutClosing::RelayExtent(to, extent), _) => {
                self.shared.send(to, ToShard::Extent(extent))
            }
            (AboutClosing::Reopen(group), Some(catalog)) => {
                catalog.handle_reopen(from, group, &mut self.shared);
            }
            (AboutClosing::Reopened { group, at, fences }, _) => {
                if let Some((decision_leader, _)) = self.decision_leader_of(group) {
                    decision_leader.handle_reopened(at, &fences);
                }
            }
            _ => {}
        }
    }
}
