//! The sending half of a socket, which a second thread may empty.
//!
//! A write to a sleeping peer costs more than handling several transactions, and a wave is dozens of
//! writes. A core thread that made them itself would keep every vote, timestamp and sync waiting
//! meanwhile. So it hands the wave to the [`Courier`], and goes on.

use std::io::{self, Write};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, SyncSender, TrySendError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{mem, thread};

use mio::net::TcpStream;

use super::trimmed;

/// Waking the courier costs about as much as one write, and delays the first.
const WORTH_HANDING_OVER: usize = 4;
const QUEUED_WAVES: usize = 4;

pub struct Outlet {
    pub tcp: TcpStream,
    /// Held for the length of a write, so that bytes leave in order whoever sends them.
    buffer: Mutex<Buffer>,
    /// To be read without waiting for that.
    unwritten: AtomicUsize,
}

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    written: usize,
    /// The socket takes nothing until an event says that it has room.
    has_room: bool,
}

impl Outlet {
    pub fn new(tcp: TcpStream) -> Arc<Self> {
        Arc::new(Self { tcp, buffer: Mutex::default(), unwritten: AtomicUsize::new(0) })
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.load(Relaxed)
    }

    pub fn handle_writable(&self) {
        self.lock().has_room = true;
    }

    /// `fill` adds to the end of what is to be written.
    pub fn queue<T>(&self, fill: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let mut buffer = self.lock();
        let result = fill(&mut buffer.bytes);
        self.unwritten.store(buffer.bytes.len() - buffer.written, Relaxed);
        result
    }

    /// Leaves something unwritten only if an event will come.
    pub fn write(&self) -> io::Result<()> {
        if self.unwritten_bytes() == 0 {
            return Ok(());
        }
        let Buffer { bytes, written, has_room } = &mut *self.lock();
        while *has_room && *written < bytes.len() {
            match (&self.tcp).write(&bytes[*written..]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => *has_room = false,
                result => *written += result?,
            }
        }
        if *written >= bytes.len() - *written {
            bytes.drain(..mem::take(written));
            *bytes = trimmed(mem::take(bytes));
        }
        self.unwritten.store(bytes.len() - *written, Relaxed);
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Buffer> {
        self.buffer.lock().expect("a panic stops the process")
    }
}

/// Its thread starts with the first large wave, so a store node has none.
#[derive(Default)]
pub struct Courier(Option<SyncSender<Vec<Arc<Outlet>>>>);

impl Courier {
    pub fn deliver(&mut self, wave: Vec<Arc<Outlet>>) {
        if wave.len() < WORTH_HANDING_OVER {
            return write_all(wave);
        }
        let waves = self.0.get_or_insert_with(|| {
            let (sender, waves) = mpsc::sync_channel(QUEUED_WAVES);
            // Without a thread the channel is closed, and the waves come back.
            let thread = thread::Builder::new().name("courier".into());
            drop(thread.spawn(|| waves.into_iter().for_each(write_all)));
            sender
        });
        if let Err(TrySendError::Full(wave) | TrySendError::Disconnected(wave)) =
            waves.try_send(wave)
        {
            write_all(wave);
        }
    }
}

/// A socket that has failed raises an event, at which the core thread closes it.
fn write_all(wave: Vec<Arc<Outlet>>) {
    wave.iter().for_each(|outlet| drop(outlet.write()));
}
