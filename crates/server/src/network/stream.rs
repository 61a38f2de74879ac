//! A non-blocking byte stream to another node. Nothing above this module knows that it is TCP.

use std::io::{self, Read, Write};
use std::{net::SocketAddr, time::Duration};

use mio::{Interest, Registry, Token, net::TcpStream};

use crate::os;

/// TCP's retransmissions back off for minutes, so a link that has healed could stay silent that
/// long. Giving up early, and dialling again, notices at once.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Stream(TcpStream);

impl Stream {
    pub fn dial(address: SocketAddr) -> io::Result<Self> {
        Self::new(TcpStream::connect(address)?)
    }

    pub fn new(socket: TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        os::limit_unacknowledged((&socket).into(), UNACKNOWLEDGED_TIMEOUT)?;
        Ok(Self(socket))
    }

    /// Events are edge-triggered, and end when the stream is dropped.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.0, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Whether a dial has succeeded yet.
    pub fn is_open(&self) -> io::Result<bool> {
        self.0.take_error()?.map_or(Ok(self.0.peer_addr().is_ok()), Err)
    }

    /// Returns less than a full buffer only if nothing more has arrived. That spares the caller a
    /// second read just to hear so. The end of the stream is an error.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer) {
            Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
            result => or_nothing_yet(result),
        }
    }

    /// Takes less than everything only if an event will say when there is room again.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut taken = 0;
        while taken < bytes.len() {
            match or_nothing_yet(self.0.write(&bytes[taken..]))? {
                0 => break,
                count => taken += count,
            }
        }
        Ok(taken)
    }
}

fn or_nothing_yet(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}
