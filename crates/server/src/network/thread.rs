//! A thread for a coordinator's sockets, with their TLS, checksums and encoding.
//!
//! Messages cross in batches, through one [`Exchange`]. The thread reads no more than one turn's
//! `intake` ahead of the core thread, so TCP still slows a sender that is too quick.

use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, mem, thread, time::Duration, vec::Drain};

use ledgerline_model::NodeId;
use ledgerline_node::Message;
use ledgerline_protocol::{Clock, Moment};

use super::{Arrival, Network, intake::Intake, waves::Urgency};
use crate::sleep::{Bell, Sleeper};
use crate::{os, stopwatch::Stopwatch};

/// Messages are dropped while this many wait for the thread. It never blocks, so that takes a system
/// which has left it without a core for about as long as they would wait to be sent again (guessed).
const OUTGOING: usize = 1 << 18;

/// The core thread's end. Dropping it closes the sockets.
pub struct NetworkThread {
    exchange: Arc<Mutex<Exchange>>,
    bell: Arc<Bell>,
    /// Empty between turns. It changes places with the exchange's, so that neither is allocated again.
    arrivals: Vec<Arrival<Message>>,
    thread: Option<thread::JoinHandle<()>>,
}

/// What the thread has done. To peers it is one node that is busy or late, whichever of its two
/// threads is, so the core thread counts this as its own.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// Since it started.
    worked: Duration,
    queued: Duration,
    /// Of its turns since the core thread's last.
    pub longest_wall: Duration,
    pub longest_cpu: Duration,
    /// It has left something unread.
    pub has_backlog: bool,
}

struct Exchange {
    outgoing: Vec<(NodeId, Message)>,
    /// The thread will take `outgoing` in time for the next wave, without being woken.
    is_wave_coming: bool,
    arrivals: Vec<Arrival<Message>>,
    /// What `arrivals` have left of the core thread's next turn.
    intake: Intake,
    load: Load,
    is_closed: bool,
}

/// The thread's own end.
struct Server {
    network: Network<Message>,
    sleeper: Sleeper,
    exchange: Arc<Mutex<Exchange>>,
    core: Arc<Bell>,
    outgoing: Vec<(NodeId, Message)>,
}

impl NetworkThread {
    /// The network's sockets must be registered with `sleeper`. `core` is rung when something arrives.
    pub fn start(network: Network<Message>, sleeper: Sleeper, core: Arc<Bell>) -> io::Result<Self> {
        let exchange = Arc::new(Mutex::new(Exchange {
            outgoing: Vec::new(),
            is_wave_coming: false,
            arrivals: Vec::new(),
            intake: Intake::TURN,
            load: Load::default(),
            is_closed: false,
        }));
        let (bell, outgoing) = (sleeper.bell(), Vec::new());
        let server = Server { network, sleeper, exchange: exchange.clone(), core, outgoing };
        let thread = thread::Builder::new().name("network".into()).spawn(|| server.run())?;
        Ok(Self { exchange, bell, arrivals: Vec::new(), thread: Some(thread) })
    }

    pub fn receive(&mut self) -> (Drain<'_, Arrival<Message>>, Load) {
        let mut exchange = lock(&self.exchange);
        mem::swap(&mut self.arrivals, &mut exchange.arrivals);
        let (left, load) = (mem::replace(&mut exchange.intake, Intake::TURN), exchange.load);
        (exchange.load.longest_wall, exchange.load.longest_cpu) = Default::default();
        drop(exchange);
        if left.readable_bytes() == 0 {
            self.bell.ring();
        }
        (self.arrivals.drain(..), load)
    }

    /// Takes all of `messages`.
    pub fn send(&mut self, messages: &mut Vec<(NodeId, Message)>) {
        if messages.is_empty() {
            return;
        }
        let can_wait = messages.iter().all(|(_, it)| Urgency::of(it) == Urgency::NextWave);
        let mut exchange = lock(&self.exchange);
        match exchange.outgoing.len() {
            0 => mem::swap(&mut exchange.outgoing, messages),
            1..OUTGOING => exchange.outgoing.append(messages),
            OUTGOING.. => messages.clear(),
        }
        let needs_waking = !(can_wait && exchange.is_wave_coming);
        drop(exchange);
        if needs_waking {
            self.bell.ring();
        }
    }
}

impl Drop for NetworkThread {
    fn drop(&mut self) {
        lock(&self.exchange).is_closed = true;
        self.bell.ring();
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

impl Load {
    pub fn added_to(self, clock: Clock) -> Clock {
        Clock {
            worked: clock.worked + self.worked,
            queued: clock.queued + self.queued,
            helpers_worked: clock.helpers_worked.saturating_sub(self.worked),
            ..clock
        }
    }
}

impl Server {
    fn run(mut self) {
        let mut stopwatch = Stopwatch::new(os::monotonic(), os::cpu_time());
        let mut due = Some(Moment::default());
        while let Some(until) = due {
            let clock = self.sleeper.sleep_until(until, |event| self.network.handle_event(event));
            let clock = clock.expect("the poll is open");
            self.read(clock.now);
            self.write(clock.now);
            due = self.end_turn(clock, stopwatch.lap(clock.now, os::monotonic(), os::cpu_time));
        }
    }

    fn read(&mut self, now: Moment) {
        let given = lock(&self.exchange).intake;
        let left = if given.readable_bytes() > 0 { self.network.read(now, given) } else { given };
        let has_news = !self.network.arrivals.is_empty();
        // Bytes that complete no message count too, so the core thread must renew a spent intake.
        let needs_core = has_news || left != given && left.readable_bytes() == 0;
        let mut exchange = lock(&self.exchange);
        exchange.intake.count_use(given, left);
        exchange.arrivals.append(&mut self.network.arrivals);
        drop(exchange);
        if needs_core {
            self.core.ring();
        }
    }

    fn write(&mut self, now: Moment) {
        let mut exchange = lock(&self.exchange);
        mem::swap(&mut self.outgoing, &mut exchange.outgoing);
        drop(exchange);
        self.network.now = now;
        self.network.send_all(&mut self.outgoing);
        self.network.write(now);
    }

    /// Returns when the next turn is due, unless the core thread has gone and all that it sent is out.
    fn end_turn(&mut self, clock: Clock, (wall, cpu): (Duration, Duration)) -> Option<Moment> {
        let (network, mut exchange) = (&self.network, lock(&self.exchange));
        exchange.load = Load {
            worked: clock.worked,
            queued: clock.queued,
            longest_wall: wall.max(exchange.load.longest_wall),
            longest_cpu: cpu.max(exchange.load.longest_cpu),
            has_backlog: network.has_more(),
        };
        if exchange.is_closed && exchange.outgoing.is_empty() {
            return None;
        }
        let next_wave = network.waves.rested_at();
        exchange.is_wave_coming = clock.now < next_wave && !exchange.is_closed;
        // With its intake spent, this thread is woken when the core thread renews that.
        Some(if network.has_more() && exchange.intake.readable_bytes() > 0 {
            clock.now
        } else if exchange.is_wave_coming {
            network.due().min(next_wave)
        } else if exchange.outgoing.is_empty() {
            network.due()
        } else {
            clock.now
        })
    }
}

fn lock(exchange: &Mutex<Exchange>) -> MutexGuard<'_, Exchange> {
    exchange.lock().expect("a panic ends the process")
}
