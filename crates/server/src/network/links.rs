//! The core thread's way to its peers, whichever thread serves the sockets.
//!
//! As a rule it serves them itself, which saves two wake-ups for each message. A coordinator whose core thread is
//! full, and that has cores to spare, lends the whole [`Network`] to [another thread](super::thread).

use std::{io, sync::Arc, time::Duration};

use anyhow::Result;
use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::{Moment, timing::LONGEST_LISTENING_STEP};
use mio::{Registry, event::Event};
use serde::{Serialize, de::DeserializeOwned};

use super::thread::NetworkThread;
use super::{Arrival, Network};
use crate::os;
use crate::sleep::{Bell, Sleeper};

/// The wait after the system has had no thread or file to spare.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// How soon [`Links::listen_until`] sees that it is done.
const LISTENING_POLL: Duration = Duration::from_millis(10);
/// It ends once it has kept this many arrivals, since a disk may hang for any time.
const MOST_KEPT: usize = 1 << 16;

pub struct Links<M> {
    /// One of these two is there.
    here: Option<Network<M>>,
    apart: Option<NetworkThread<M>>,
    /// What a thread had read by the time that it ended, or what came before the node's first turn.
    left: Vec<Arrival<M>>,
    is_bulk: fn(&M) -> bool,
    /// The core thread's.
    registry: Arc<Registry>,
    bell: Arc<Bell>,
    next_try: Moment,
}

/// Which other threads may help with a turn's messages.
#[derive(Clone, Copy, Default)]
pub struct Help {
    pub couriers: bool,
    pub thread: bool,
}

impl<M: Serialize + DeserializeOwned + Send + 'static> Links<M> {
    /// The network's sockets must be registered with `sleeper`.
    pub fn new(network: Network<M>, is_bulk: fn(&M) -> bool, sleeper: &Sleeper) -> Self {
        let (registry, bell) = (network.registry.clone(), sleeper.bell());
        let (apart, left, next_try) = Default::default();
        Self { here: Some(network), apart, left, is_bulk, registry, bell, next_try }
    }

    /// Calls and greets the peers while the node reads its logs. Their messages are dropped, and what their hellos
    /// say is kept for the first turn. Returns for how long it has really listened.
    pub fn listen_until(
        &mut self,
        sleeper: &mut Sleeper,
        mut is_done: impl FnMut() -> bool,
    ) -> io::Result<Duration> {
        let network = self.here.as_mut().expect("no thread has it yet");
        network.reconnect();
        let (mut last, mut listened) = (os::monotonic(), Duration::ZERO);
        while !is_done() && self.left.len() < MOST_KEPT {
            let due = network.flush(last).min(last + LISTENING_POLL);
            let now = sleeper.sleep_until(due, |event| network.handle_event(event))?.now;
            let is_lasting = |it: &_| !matches!(it, Arrival::Message(..) | Arrival::Gone(_));
            self.left.extend(network.receive(now).filter(is_lasting));
            listened += LONGEST_LISTENING_STEP.min(now - last);
            last = now;
        }
        Ok(listened)
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.here.iter_mut().for_each(|network| network.handle_event(event));
    }

    /// As much as one turn may take in.
    pub fn receive(&mut self, now: Moment, arrivals: &mut Vec<Arrival<M>>) {
        arrivals.append(&mut self.left);
        self.here.iter_mut().for_each(|network| arrivals.extend(network.receive(now)));
        self.apart.iter_mut().for_each(|thread| thread.receive(now, arrivals));
    }

    pub fn set_topology(&mut self, topology: Arc<Topology>) -> Result<()> {
        self.take_back()?.set_topology(topology)
    }

    /// No later turn hears a message that came by the old connections.
    pub fn reconnect(&mut self) -> io::Result<()> {
        self.take_back()?.reconnect();
        self.left.retain(|it| !matches!(it, Arrival::Message(..)));
        Ok(())
    }

    /// Takes all of `messages`. Returns when the sockets need another turn of this thread's, if they do.
    pub fn send(
        &mut self,
        messages: &mut Vec<(NodeId, M)>,
        help: Help,
        now: Moment,
    ) -> io::Result<Option<Moment>> {
        if help.thread {
            self.lend(now)?;
        }
        let due = match self.apart.as_mut().filter(|_| help.thread) {
            Some(thread) => {
                thread.send(messages, help.couriers);
                None
            }
            None => {
                let is_bulk = self.is_bulk;
                Some(self.take_back()?.send_all(messages, is_bulk, help.couriers, now))
            }
        };
        Ok(if self.left.is_empty() { due } else { Some(now) })
    }

    #[cfg(test)]
    pub fn has_a_thread(&self) -> bool {
        self.apart.is_some()
    }

    /// The network stays here if the system has no thread or file to spare.
    fn lend(&mut self, now: Moment) -> io::Result<()> {
        if self.apart.is_some() || now < self.next_try {
            return Ok(());
        }
        match NetworkThread::start(self.is_bulk, self.bell.clone()) {
            Ok(mut thread) => {
                tracing::info!("the sockets have a thread of their own");
                thread.give(self.here.take().expect("no thread has it"))?;
                self.apart = Some(thread);
            }
            Err(error) => {
                tracing::warn!(%error, "could not start a thread for the sockets");
                self.next_try = now + RETRY_AFTER;
            }
        }
        Ok(())
    }

    fn take_back(&mut self) -> io::Result<&mut Network<M>> {
        if let Some(thread) = self.apart.take() {
            tracing::info!("the core thread serves the sockets again");
            self.here.insert(thread.end(&mut self.left)).move_to(self.registry.clone())?;
        }
        Ok(self.here.as_mut().expect("no thread has it"))
    }
}
