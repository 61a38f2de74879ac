//! The core thread's loop: sleep, hand the node what has arrived, turn it, carry out its output.
//!
//! The network and the API's inbox each give a turn a bounded amount. If either has more, the next
//! turn follows without a sleep.

use anyhow::Result;
use ledgerline_node::{Done, Node, Output};
use ledgerline_protocol::Moment;

use crate::network::{Arrival, Links};
use crate::{edge::Edge, lanes::Lanes, os, sleep::Sleeper, stopwatch::Stopwatch};

pub struct CoreThread {
    /// Dropped first, so that peers hear at once that this node is gone.
    links: Links,
    edge: Edge,
    node: Node,
    lanes: Lanes<Done>,
    sleeper: Sleeper,
    stopwatch: Stopwatch,
    output: Output,
}

impl CoreThread {
    pub fn new(node: Node, links: Links, lanes: Lanes<Done>, edge: Edge, sleeper: Sleeper) -> Self {
        let stopwatch = Stopwatch::new(os::monotonic(), os::cpu_time());
        Self { node, links, lanes, edge, sleeper, stopwatch, output: Output::default() }
    }

    pub fn run(mut self) -> Result<()> {
        let mut due = Moment::default();
        while !self.edge.has_ended()? {
            due = self.turn(due)?;
        }
        Ok(())
    }

    /// Returns when the next turn is due.
    fn turn(&mut self, due: Moment) -> Result<Moment> {
        let Self { node, links, lanes, edge, sleeper, stopwatch, output } = self;
        let clock = sleeper.sleep_until(due, |event| links.handle_event(event))?;
        let (arrivals, apart) = links.receive(clock.now);
        node.set_clock(apart.added_to(clock));

        for (group, done, took) in lanes.finished() {
            node.handle_done(group, done.after(took))?;
        }
        for arrival in arrivals {
            match arrival {
                Arrival::Message(from, message) => node.handle_message(from, message)?,
                Arrival::Gone(peer) => node.handle_peer_gone(peer),
            }
        }
        let mut taken = 0;
        for (id, request, timeout) in edge.inbox.drain() {
            node.handle_request(id, request, timeout)?;
            taken += 1;
        }

        let due = node.turn(output)?;

        // The disk is the slowest, so it starts first.
        for (group, job) in output.jobs.drain(..) {
            lanes.submit(group, job)?;
        }
        links.send(&mut output.messages);
        edge.count(taken, output.responses.len());
        edge.inbox.respond(output.responses.drain(..));
        let due = links.flush(clock.now).map_or(due, |network| network.min(due));

        let (wall, cpu) = stopwatch.lap(clock.now, os::monotonic(), os::cpu_time);
        let has_backlog = due <= clock.now || apart.has_backlog;
        node.record_turn(wall + apart.longest_wall, cpu + apart.longest_cpu, has_backlog);
        Ok(due)
    }
}
