//! The core thread's loop: sleep, hand the node what has arrived, turn it, carry out its output.
//!
//! The network and the API's inbox each give a turn a bounded amount. If either has more, the next
//! turn follows without a sleep.

use std::{collections::BTreeSet, mem, time::Duration};

use anyhow::{Result, ensure};
use ledgerline_node::{Done, Message, Node, Output};
use ledgerline_protocol::{Moment, Request, RequestId};
use ledgerline_storage::Fault;

use crate::network::{Arrival, Help, Links};
use crate::{
    edge::Edge,
    lanes::Lanes,
    os,
    site::{self, Site},
    sleep::Sleeper,
    stopwatch::Stopwatch,
};

pub struct CoreThread {
    /// Dropped first, so that peers hear at once that this node is gone.
    network: Links<Message>,
    edge: Edge,
    node: Node,
    site: Site,
    lanes: Lanes<Done>,
    sleeper: Sleeper,
    stopwatch: Stopwatch,
    input: Input,
    output: Output,
}

/// What others have sent for one turn.
#[derive(Default)]
struct Input {
    arrivals: Vec<Arrival<Message>>,
    withdrawn: BTreeSet<RequestId>,
    requests: Vec<(RequestId, Request, Duration)>,
}

impl CoreThread {
    pub fn new(
        node: Node,
        site: Site,
        network: Links<Message>,
        lanes: Lanes<Done>,
        edge: Edge,
        sleeper: Sleeper,
    ) -> Self {
        let stopwatch = Stopwatch::new(os::cpu_time());
        let (input, output) = Default::default();
        Self { node, site, network, lanes, edge, sleeper, stopwatch, input, output }
    }

    pub fn run(mut self) -> Result<()> {
        let mut due = Moment::default();
        while !self.edge.has_ended()? {
            due = match self.turn(due) {
                Err(error) if matches!(error.downcast_ref(), Some(Fault::Resumed)) => {
                    // A closed inbox would have the API answer "unknown", with ids that it drew from
                    // the snapshot's dice. Other transactions may have had those since.
                    mem::forget(self.edge);
                    return Err(error);
                }
                result => result?,
            };
        }
        Ok(())
    }

    /// Returns when the next turn is due.
    fn turn(&mut self, due: Moment) -> Result<Moment> {
        let Self { node, site, network, lanes, edge, sleeper, stopwatch, input, output } = self;
        let clock = sleeper.gather(due, network, Links::handle_event, |network, now| {
            network.receive(now, &mut input.arrivals);
            // Only once, or a request could be withdrawn before the node has it.
            if input.requests.is_empty() {
                input.withdrawn.append(&mut edge.inbox.withdraw());
                input.requests.extend(edge.inbox.drain());
            }
        })?;
        site.deliver_replicas(node)?;
        node.set_clock(clock);

        node.withdraw(&mem::take(&mut input.withdrawn));
        for (group, done, took) in lanes.finished() {
            node.handle_done(group, done.after(took))?;
        }
        for arrival in input.arrivals.drain(..) {
            match arrival {
                Arrival::Message(from, message) => node.handle_message(from, message)?,
                Arrival::Connected(peer, address) => {
                    node.handle_address(peer, &address);
                    node.handle_connection();
                }
                Arrival::Upgraded(version) => site.version_file.require(version)?,
                Arrival::Gone(peer) => node.handle_peer_gone(peer),
                Arrival::Forgotten(layout) => node.handle_forgotten_node(layout),
                Arrival::Stranger => node.handle_stranger(),
                Arrival::Removed => return Err(site::Removed.into()),
                Arrival::Tickets(tickets) => site.keep_tickets(&tickets),
                Arrival::GoneBack => return Err(node.handle_gone_back().into()),
            }
        }
        ensure!(!node.has_a_living_twin(), site::Twin);
        let taken = input.requests.len();
        for (id, request, timeout) in input.requests.drain(..) {
            node.handle_request(id, request, timeout)?;
        }

        // It ends by asking the hypervisor whether this machine was resumed from a snapshot. So all
        // input must come before this line, and all output after it.
        let mut due = node.turn(output)?;

        if let Some(new) = output.topology.take() {
            site.follow(&new)?;
            network.set_topology(new.topology.clone())?;
            edge.inbox.set_topology(new.topology);
        }

        // The disk is the slowest, so it starts first.
        for (group, job) in output.jobs.drain(..) {
            lanes.submit(group, job)?;
        }
        if site.begin_chores(node, lanes) {
            due = due.min(clock.now + site::OPENING_POLL);
        }
        if output.wants_new_connections {
            network.reconnect()?;
        }
        edge.count(taken, output.responses.len());
        edge.inbox.set_harmless_waits(node.parked(), node.fixed_waits());
        edge.inbox.set_date(node.date_ms());
        edge.inbox.set_latest_date(node.latest_date_ms());
        edge.inbox.respond(output.responses.drain(..));
        let help = Help { couriers: node.wants_couriers(), thread: node.wants_a_network_thread() };
        let network_due = network.send(&mut output.messages, help, clock.now)?;
        sleeper.is_dozing = node.is_gathering();
        sleeper.deaf_until = clock.now + node.turn_gap();

        let (wall, cpu) = stopwatch.lap(clock.now, os::monotonic(), os::cpu_time);
        let due = network_due.map_or(due, |it| it.min(due));
        node.record_turn(wall, cpu, due <= clock.now);
        Ok(due)
    }
}
