//! A thread for a busy coordinator's sockets, with their TLS, checksums and encoding.
//!
//! It adds nothing to the messages and keeps their order, and gets them only from turns that have ended well. So to
//! every rule of the protocol it is part of the network. Two things keep it in step with the core thread:
//!
//! - It reads no more than one turn's `intake` ahead, so TCP still slows a sender that is too quick.
//! - The core thread waits for it if it has not looked at the sockets lately. So after a pause the node hears
//!   what has arrived before it sees how much time has passed, and unsent messages cannot pile up.
//!
//! `journal/threads-for-the-groups.md` has the measurements.

use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::{io, mem, thread, time::Duration};

use ledgerline_model::NodeId;
use ledgerline_protocol::Moment;
use mio::{Interest, Registry, Token, unix::SourceFd};
use serde::{Serialize, de::DeserializeOwned};

use super::{Arrival, LISTENER, Network, intake::Intake};
use crate::sleep::{Bell, STALL, Sleeper};

/// It looks at the sockets at least this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(4);
const NO_PANIC: &str = "a panic stops the process";

/// The core thread's end. To drop it closes the sockets, once what was sent has been written.
pub struct NetworkThread<M> {
    shared: Arc<Shared<M>>,
    bell: Arc<Bell>,
    registry: Arc<Registry>,
    gift: Option<mpsc::Sender<Network<M>>>,
    thread: Option<thread::JoinHandle<Option<Network<M>>>>,
}

struct Shared<M> {
    exchange: Mutex<Exchange<M>>,
    has_looked: Condvar,
}

struct Exchange<M> {
    outgoing: Vec<(NodeId, M)>,
    may_use_couriers: bool,
    arrivals: Vec<Arrival<M>>,
    /// What those have left of the core thread's next turn.
    intake: Intake,
    /// When the thread last found which sockets were ready, and then read them.
    looked: Moment,
    is_awaited: bool,
    is_ending: bool,
}

impl<M: Serialize + DeserializeOwned + Send + 'static> NetworkThread<M> {
    /// `core` is rung when something arrives. It opens all the files that the move will need.
    pub fn start(is_bulk: fn(&M) -> bool, core: Arc<Bell>) -> io::Result<Self> {
        let (outgoing, may_use_couriers, arrivals, looked, is_awaited, is_ending) =
            Default::default();
        let intake = Intake::TURN;
        let exchange = Exchange {
            outgoing,
            may_use_couriers,
            arrivals,
            intake,
            looked,
            is_awaited,
            is_ending,
        };
        let shared =
            Arc::new(Shared { exchange: Mutex::new(exchange), has_looked: Condvar::new() });
        let (sleeper, theirs, (gift, given)) = (Sleeper::new()?, shared.clone(), mpsc::channel());
        let (bell, registry) = (sleeper.bell(), sleeper.registry()?);
        let run = move || Some(serve(given.recv().ok()?, is_bulk, sleeper, &theirs, &core));
        let thread = Some(thread::Builder::new().name("network".into()).spawn(run)?);
        Ok(Self { shared, bell, registry, gift: Some(gift), thread })
    }

    pub fn give(&mut self, mut network: Network<M>) -> io::Result<()> {
        network.move_to(self.registry.clone())?;
        let gift = self.gift.take().expect("it is given one network");
        gift.send(network).map_err(|_| io::Error::other("the network's thread has ended"))
    }

    pub fn receive(&mut self, now: Moment, arrivals: &mut Vec<Arrival<M>>) {
        let mut exchange = self.shared.lock();
        if now - exchange.looked > STALL {
            exchange.is_awaited = true;
            self.bell.ring();
            exchange =
                self.shared.has_looked.wait_while(exchange, |it| it.looked < now).expect(NO_PANIC);
            exchange.is_awaited = false;
        }
        arrivals.append(&mut exchange.arrivals);
        let was_spent = mem::replace(&mut exchange.intake, Intake::TURN).readable_bytes() == 0;
        drop(exchange);
        if was_spent {
            self.bell.ring();
        }
    }

    /// Takes all of `messages`.
    pub fn send(&mut self, messages: &mut Vec<(NodeId, M)>, may_use_couriers: bool) {
        if !messages.is_empty() {
            let mut exchange = self.shared.lock();
            exchange.may_use_couriers = may_use_couriers;
            exchange.outgoing.append(messages);
            drop(exchange);
            self.bell.ring();
        }
    }

    /// Gives the network back, and what it has read. Its sockets have yet to be [moved](Network::move_to).
    pub fn end(mut self, arrivals: &mut Vec<Arrival<M>>) -> Network<M> {
        let network = self.join().expect("it was given one");
        arrivals.append(&mut self.shared.lock().arrivals);
        network
    }
}

impl<M> NetworkThread<M> {
    fn join(&mut self) -> Option<Network<M>> {
        (self.gift, self.shared.lock().is_ending) = (None, true);
        self.bell.ring();
        self.thread.take()?.join().expect(NO_PANIC)
    }
}

impl<M> Drop for NetworkThread<M> {
    fn drop(&mut self) {
        self.join();
    }
}

impl<M> Shared<M> {
    fn lock(&self) -> MutexGuard<'_, Exchange<M>> {
        self.exchange.lock().expect(NO_PANIC)
    }
}

fn serve<M: Serialize + DeserializeOwned>(
    mut network: Network<M>,
    is_bulk: fn(&M) -> bool,
    mut sleeper: Sleeper,
    shared: &Shared<M>,
    core: &Bell,
) -> Network<M> {
    let (mut due, mut arrivals, mut outgoing) = (Moment::default(), Vec::new(), Vec::new());
    loop {
        let woken = sleeper.sleep_until(due, |event| network.handle_event(event));
        let (now, given) = (woken.expect("the poll is open").now, shared.lock().intake);
        let mut left = given;
        if given.readable_bytes() > 0 {
            arrivals.extend(network.receive_within(now, &mut left));
        }

        let mut exchange = shared.lock();
        exchange.intake.count_use(given, left);
        let is_spent = exchange.intake.readable_bytes() == 0;
        // Bytes that complete no message count too, and only a turn renews the intake.
        let needs_a_turn = !arrivals.is_empty() || is_spent && left != given;
        exchange.arrivals.append(&mut arrivals);
        exchange.looked = now;
        mem::swap(&mut outgoing, &mut exchange.outgoing);
        let Exchange { may_use_couriers, is_awaited, is_ending, .. } = *exchange;
        drop(exchange);
        if is_awaited {
            shared.has_looked.notify_one();
        }
        if needs_a_turn {
            core.ring();
        }

        let wanted = network.send_all(&mut outgoing, is_bulk, may_use_couriers, now);
        if is_ending {
            return network;
        }
        due = if is_spent { now + LONGEST_SLEEP } else { wanted.min(now + LONGEST_SLEEP) };
    }
}

impl<M> Network<M> {
    /// From now on its events come from this registry, beginning with one for each socket that is ready.
    pub(super) fn move_to(&mut self, registry: Arc<Registry>) -> io::Result<()> {
        let earlier = mem::replace(&mut self.registry, registry);
        let move_one = |socket: RawFd, token, interest| {
            earlier.deregister(&mut SourceFd(&socket))?;
            self.registry.register(&mut SourceFd(&socket), token, interest)
        };
        move_one(self.listener.as_raw_fd(), LISTENER, Interest::READABLE)?;
        self.connections.iter().try_for_each(|(key, connection)| {
            move_one(connection.socket(), Token(key), Interest::READABLE | Interest::WRITABLE)
        })
    }
}
