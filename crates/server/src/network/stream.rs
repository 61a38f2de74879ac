//! A non-blocking byte stream to another node. Nothing above this module knows that it is TCP,
//! and whether it is in TLS shows only in whom the other end can be believed to be.

use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::{mem, net::SocketAddr, sync::Arc, time::Duration};

use ledgerline_security::tls;
use mio::{Interest, Registry, Token, net::TcpStream, unix::SourceFd};

use super::{outlet::Outlet, trimmed};
use crate::os;

/// TCP's retransmissions back off for minutes, so a link that has healed could stay silent that
/// long. Giving up early, and dialling again, notices at once.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);

/// TLS may hold back most of one record, and give it up along with the next read's.
const RECORD_BYTES: usize = 32 << 10;

pub struct Stream {
    pub outlet: Arc<Outlet>,
    tls: Option<Box<rustls::Connection>>,
}

impl Stream {
    pub fn dial(address: SocketAddr, tls: Option<rustls::Connection>) -> io::Result<Self> {
        Self::new(TcpStream::connect(address)?, tls)
    }

    pub fn new(tcp: TcpStream, tls: Option<rustls::Connection>) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        os::limit_unacknowledged((&tcp).into(), UNACKNOWLEDGED_TIMEOUT)?;
        let mut tls = tls.map(Box::new);
        // Nothing but a hello stays in it: the rest goes straight on to the outlet.
        tls.iter_mut().for_each(|tls| tls.set_buffer_limit(None));
        Ok(Self { outlet: Outlet::new(tcp), tls })
    }

    /// Events are edge-triggered, and end when the stream is dropped.
    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        let socket = &mut SourceFd(&self.outlet.tcp.as_raw_fd());
        registry.register(socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Whether a dial has succeeded yet.
    pub fn is_open(&self) -> io::Result<bool> {
        self.outlet.tcp.take_error()?.map_or(Ok(self.outlet.tcp.peer_addr().is_ok()), Err)
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_handshaking())
    }

    /// Whether the other end may go by this identity. Without TLS, anyone may.
    pub fn may_be(&self, identity: &str) -> bool {
        let chain = self.tls.as_ref().map(|tls| tls.peer_certificates().unwrap_or_default());
        chain.is_none_or(|chain| tls::is_for(chain, identity))
    }

    /// Returns the bytes put at the start of `buffer`, and whether more may have arrived. That
    /// spares the caller a second read just to hear that nothing has. The end is an error.
    pub fn read(&mut self, buffer: &mut [u8], is_ending: bool) -> io::Result<(usize, bool)> {
        let mut tcp = &self.outlet.tcp;
        let Some(tls) = &mut self.tls else { return read(tcp, buffer, is_ending) };
        // Left to itself, rustls would make a system call for every 4 KiB.
        let (plain, sealed) = buffer.split_at_mut((buffer.len() + RECORD_BYTES) / 2);
        let (count, more) = read(tcp, sealed, is_ending)?;
        let (mut sealed, mut opened) = (&sealed[..count], 0);
        while !sealed.is_empty() {
            if tls.read_tls(&mut sealed)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let state = tls.process_new_packets().map_err(|error| {
                // The alert lets the other end tell its operator why.
                let _ = tls.write_tls(&mut tcp);
                io::Error::new(io::ErrorKind::InvalidData, error)
            })?;
            let ready = state.plaintext_bytes_to_read();
            tls.reader().read_exact(&mut plain[opened..opened + ready])?;
            opened += ready;
        }
        Ok((opened, more))
    }

    /// Moves all of `bytes` to the outlet. Call it after every read, even with no bytes, because TLS
    /// may have some of its own to send.
    pub fn queue(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.writer().write_all(bytes)?;
            while tls.wants_write() {
                self.outlet.queue(|queued| tls.write_tls(queued))?;
            }
        } else if !bytes.is_empty() {
            self.outlet.queue(|queued| {
                if queued.is_empty() { mem::swap(queued, bytes) } else { queued.append(bytes) }
            });
        }
        bytes.clear();
        *bytes = trimmed(mem::take(bytes));
        Ok(())
    }
}

/// An end that has arrived behind the data raises no event of its own.
fn read(mut tcp: &TcpStream, buffer: &mut [u8], is_ending: bool) -> io::Result<(usize, bool)> {
    let count = match tcp.read(buffer) {
        Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
        result => result?,
    };
    Ok((count, count == buffer.len() || (is_ending && count > 0)))
}
