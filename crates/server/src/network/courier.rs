//! Threads that make a coordinator's long writes, while the core thread goes on.
//!
//! A write to a sleeping peer costs its sender about 25 µs, and one of a large entry several times that. Together
//! they would keep a decision leader from its votes and its log for a quarter of each tick. So the core thread leaves
//! the finished bytes in each socket's [`Outlet`], and wakes a *courier*. It makes a few short writes itself, because
//! a further wake-up would cost more than they do. `journal/a-lighter-leader.md` has the measurements.
//!
//! With TLS the courier also encrypts them. It shares the session with the core thread, and holds it for one record at a time.
//!
//! A courier adds nothing to the bytes and keeps their order, so to every rule of the protocol it is part of the network.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::{mem, thread};

use mio::net::TcpStream;

/// A turn's writes are worth a courier if they go to so many peers.
pub const LEAST_WRITES: usize = 16;
/// So is one write of this size.
pub const LEAST_BYTES: usize = 32 << 10;
/// So are several of at least this size, such as one entry for many followers, if together they come to twice that.
pub const LEAST_PART_BYTES: usize = 4 << 10;
const THREADS: usize = 2;
/// What one record of TLS holds.
const RECORD_BYTES: usize = 16 << 10;

/// Whoever holds this must not wait for an [`Outlet`].
pub type SharedTls = Arc<Mutex<rustls::Connection>>;

/// A socket, and the bytes that must go into it before any others.
pub struct Outlet {
    pub tcp: TcpStream,
    left: Mutex<Left>,
    /// A courier could not write them all, so the rest is for the core thread.
    is_congested: AtomicBool,
}

#[derive(Default)]
struct Left {
    /// As they go into the socket.
    ready: Vec<u8>,
    /// These follow, once this session has encrypted them.
    plain: Vec<u8>,
    tls: Option<SharedTls>,
    /// It refused some of them, so nothing more may be written.
    is_broken: bool,
}

impl Left {
    fn encrypt(&mut self) -> io::Result<()> {
        let Self { ready, plain, tls: Some(tls), .. } = self else { return Ok(()) };
        for record in plain.chunks(RECORD_BYTES) {
            let mut tls = lock(tls);
            tls.writer().write_all(record)?;
            while tls.wants_write() {
                tls.write_tls(ready)?;
            }
        }
        plain.clear();
        self.tls = None;
        Ok(())
    }
}

impl Outlet {
    pub fn new(tcp: TcpStream) -> Self {
        Self { tcp, left: Mutex::default(), is_congested: AtomicBool::new(false) }
    }

    /// Takes all the bytes, and returns true, unless a courier has yet to finish with the last.
    pub fn leave(&self, bytes: &mut Vec<u8>, tls: Option<&SharedTls>) -> bool {
        let is_vacant = |left: &MutexGuard<Left>| left.ready.is_empty() && left.tls.is_none();
        let Some(mut left) = self.left.try_lock().ok().filter(is_vacant) else { return false };
        left.tls = tls.cloned();
        mem::swap(if tls.is_some() { &mut left.plain } else { &mut left.ready }, bytes);
        true
    }

    pub fn is_congested(&self) -> bool {
        self.is_congested.load(SeqCst)
    }

    /// Returns whether nothing is left. Otherwise an event will come.
    pub fn flush(&self) -> io::Result<bool> {
        let mut left = lock(&self.left);
        if left.is_broken || left.encrypt().is_err() {
            left.is_broken = true;
            return Err(io::Error::other("the TLS session takes nothing more"));
        }
        let left = &mut left.ready;
        while !left.is_empty() {
            match (&self.tcp).write(left) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                written => drop(left.drain(..written?)),
            }
        }
        if self.is_congested() {
            self.is_congested.store(false, SeqCst);
        }
        Ok(true)
    }

    /// The core thread meets any error for itself.
    fn deliver(&self) {
        if !self.flush().unwrap_or(false) {
            self.is_congested.store(true, SeqCst);
            // The core thread has ignored any event that came before the flag was set.
            let _ = self.flush();
        }
    }
}

/// The threads start when they are first needed, and end when this is dropped.
#[derive(Default)]
pub struct Couriers {
    threads: Vec<mpsc::SyncSender<Vec<Arc<Outlet>>>>,
}

impl Couriers {
    /// Whatever no courier can take soon is written here and now.
    pub fn deliver(&mut self, outlets: &[Arc<Outlet>]) {
        for (at, share) in outlets.chunks(outlets.len().div_ceil(THREADS).max(1)).enumerate() {
            if self.threads.len() == at {
                self.threads.extend(start().ok());
            }
            if self.threads.get(at).is_none_or(|thread| thread.try_send(share.to_vec()).is_err()) {
                share.iter().for_each(|outlet| outlet.deliver());
            }
        }
    }
}

#[cfg(test)]
impl Couriers {
    pub fn have_worked(&self) -> bool {
        !self.threads.is_empty()
    }
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}

fn start() -> io::Result<mpsc::SyncSender<Vec<Arc<Outlet>>>> {
    let (sender, rounds) = mpsc::sync_channel::<Vec<Arc<Outlet>>>(1);
    let run = move || rounds.into_iter().flatten().for_each(|outlet| outlet.deliver());
    thread::Builder::new().name("courier".into()).spawn(run).map(|_| sender)
}
