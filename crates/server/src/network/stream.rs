//! A non-blocking byte stream to another node. Nothing above this module knows that it is TCP,
//! and whether it is in TLS shows only in whom the other end can be believed to be.

use std::io::{self, Read, Write};
use std::{net::SocketAddr, sync::Arc, sync::Mutex, time::Duration};

use ledgerline_security::{Reception, tls};
use mio::{Interest, Registry, Token, net::TcpStream};
use socket2::{SockRef, TcpKeepalive};

use super::courier::{Outlet, SharedTls, lock};
use crate::os;

/// TCP's retransmissions back off for minutes, so a link that has healed could stay silent that
/// long. Giving up early, and dialling again, notices at once.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);

/// Firewalls and NATs forget a silent connection, and followers say nothing to each other until their leader
/// fails. Probes keep such a connection known, and find one that is dead before it is needed.
pub const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(PROBE_INTERVAL).with_interval(PROBE_INTERVAL);
const PROBE_INTERVAL: Duration = Duration::from_secs(3);

/// TLS may hold back most of one record, and give it up along with the next read's.
const RECORD_BYTES: usize = 32 << 10;

/// All that the other end may send before it has proved who it is. That is room for a handshake with
/// the longest chain that is allowed, and it bounds the records that a stranger can have us parse.
const HANDSHAKE_BYTES: usize = 24 << 10;

pub struct Stream {
    socket: Socket,
    session: Session,
    handshake_bytes: usize,
}

pub enum Session {
    Plain,
    Called(Box<Reception>),
    Tls(SharedTls),
}

impl Session {
    pub fn tls(tls: impl Into<rustls::Connection>) -> Self {
        Self::Tls(Arc::new(Mutex::new(tls.into())))
    }
}

struct Socket {
    outlet: Arc<Outlet>,
    /// It takes nothing until an event says that there is room.
    blocked: bool,
}

impl Stream {
    pub fn dial(address: SocketAddr, session: Session) -> io::Result<Self> {
        Self::new(TcpStream::connect(address)?, session)
    }

    pub fn new(tcp: TcpStream, session: Session) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        SockRef::from(&tcp).set_tcp_keepalive(&KEEPALIVE)?;
        os::limit_unacknowledged((&tcp).into(), UNACKNOWLEDGED_TIMEOUT)?;
        Ok(Self {
            socket: Socket { outlet: Arc::new(Outlet::new(tcp)), blocked: true },
            session,
            handshake_bytes: 0,
        })
    }

    /// Events are edge-triggered, and end when the stream is dropped.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let outlet = Arc::get_mut(&mut self.socket.outlet).expect("no courier has had it yet");
        registry.register(&mut outlet.tcp, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn socket(&self) -> std::os::fd::RawFd {
        std::os::fd::AsRawFd::as_raw_fd(&self.socket.outlet.tcp)
    }

    pub fn handle_writable(&mut self) {
        self.socket.blocked = false;
    }

    /// Whether a dial has succeeded yet.
    pub fn is_open(&self) -> io::Result<bool> {
        let tcp = &self.socket.outlet.tcp;
        tcp.take_error()?.map_or(Ok(tcp.peer_addr().is_ok()), Err)
    }

    /// Whether the other end may go by this identity. Without TLS, anyone may.
    pub fn may_be(&self, identity: &str) -> bool {
        match &self.session {
            Session::Plain => true,
            Session::Called(_) => false,
            Session::Tls(tls) => {
                tls::is_for(lock(tls).peer_certificates().unwrap_or_default(), identity)
            }
        }
    }

    /// A probe, or a client that has the wrong port, asks for a host.
    pub fn has_asked_for_a_node(&self) -> bool {
        let Session::Tls(tls) = &self.session else { return false };
        matches!(&*lock(tls), rustls::Connection::Server(it) if it.server_name().is_some_and(tls::is_identity))
    }

    /// Returns the bytes put at the start of `buffer`, and whether more may have arrived. That
    /// spares the caller a second read just to hear that nothing has. The end is an error.
    /// No more than `most` bytes are taken from the socket.
    pub fn read(
        &mut self,
        buffer: &mut [u8],
        most: usize,
        is_ending: bool,
    ) -> io::Result<(usize, bool)> {
        let mut fill = |buffer: &mut [u8]| {
            let most = most.min(buffer.len());
            self.socket.read(&mut buffer[..most], is_ending)
        };
        if let Session::Plain = self.session {
            return fill(buffer);
        }
        // Left to itself, rustls would make a system call for every 4 KiB.
        let (plain, sealed) = buffer.split_at_mut((buffer.len() + RECORD_BYTES) / 2);
        let (count, more) = fill(sealed)?;
        let (mut sealed, mut opened) = (&sealed[..count], 0);
        while !sealed.is_empty() {
            self.take_records(&mut sealed)?;
            let Session::Tls(tls) = &self.session else { continue };
            let state = lock(tls).process_new_packets();
            let state = state.map_err(|error| {
                // The alert lets the other end tell its operator why.
                let _ = self.socket.write(|tcp| lock(tls).write_tls(tcp));
                io::Error::new(io::ErrorKind::InvalidData, error)
            })?;
            let ready = state.plaintext_bytes_to_read();
            lock(tls).reader().read_exact(&mut plain[opened..opened + ready])?;
            opened += ready;
        }
        Ok((opened, more))
    }

    /// Gives some of `sealed` to TLS. That may end a caller's reception.
    fn take_records(&mut self, sealed: &mut &[u8]) -> io::Result<()> {
        let (taken, is_unproved) = match &mut self.session {
            Session::Plain => unreachable!("it has no records"),
            Session::Called(reception) => (reception.read_tls(sealed)?, true),
            Session::Tls(tls) => {
                let taken = lock(tls).read_tls(sealed)?;
                (taken, is_unproved(tls))
            }
        };
        if taken == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        } else if is_unproved {
            self.handshake_bytes += taken;
            if self.handshake_bytes > HANDSHAKE_BYTES {
                let problem = "its handshake is too long";
                return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
            }
        }
        let Session::Called(reception) = &mut self.session else { return Ok(()) };
        let session = reception.session().map_err(|(error, mut alert)| {
            let _ = alert.write(&mut &self.socket.outlet.tcp);
            io::Error::new(io::ErrorKind::InvalidData, error)
        })?;
        if let Some(tls) = session {
            self.session = Session::tls(tls);
        }
        Ok(())
    }

    /// Takes less than everything only if an event will come. Call it after every event, even with
    /// no bytes, because TLS may have some of its own to send.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Self { socket, session, .. } = self;
        let mut taken = 0;
        if !socket.blocked && socket.outlet.is_congested() {
            socket.blocked = !socket.outlet.flush()?;
        }
        while !socket.blocked {
            match session {
                Session::Tls(tls) if lock(tls).wants_write() => {
                    // A courier may take them first. To write none would then look like a full socket.
                    socket.blocked = !socket.outlet.flush()?;
                    if !socket.blocked && lock(tls).wants_write() {
                        socket.write(|tcp| lock(tls).write_tls(tcp))?;
                    }
                }
                _ if taken == bytes.len() => break,
                Session::Called(_) => break,
                Session::Tls(tls) if is_unproved(tls) => break,
                // What was left for a courier must be encrypted first.
                Session::Tls(_) if !socket.outlet.flush()? => socket.blocked = true,
                Session::Tls(tls) => taken += lock(tls).writer().write(&bytes[taken..])?,
                Session::Plain => taken += socket.write(|tcp| tcp.write(&bytes[taken..]))?,
            }
        }
        Ok(taken)
    }

    /// Takes all the bytes, for a courier to write. Or it takes none, if earlier ones are still waiting.
    pub fn leave(&mut self, bytes: &mut Vec<u8>) -> io::Result<Option<Arc<Outlet>>> {
        let Self { socket, session, .. } = self;
        let tls = match session {
            Session::Plain => None,
            Session::Tls(tls) if !is_unproved(tls) => Some(tls),
            Session::Tls(_) | Session::Called(_) => return Ok(None),
        };
        // Otherwise its buffer may have no room for a record.
        let is_drained = tls.as_deref().is_none_or(|it| !lock(it).wants_write());
        let is_left = !socket.blocked && is_drained && socket.outlet.leave(bytes, tls.as_deref());
        Ok(is_left.then(|| socket.outlet.clone()))
    }
}

impl Socket {
    /// An end that has arrived behind the data raises no event of its own.
    fn read(&mut self, buffer: &mut [u8], is_ending: bool) -> io::Result<(usize, bool)> {
        let count = match (&self.outlet.tcp).read(buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            result => or_nothing_yet(result)?,
        };
        Ok((count, count == buffer.len() || (is_ending && count > 0)))
    }

    fn write(
        &mut self,
        write: impl FnOnce(&mut &TcpStream) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let is_next = self.outlet.flush()?;
        let count = if is_next { or_nothing_yet(write(&mut &self.outlet.tcp))? } else { 0 };
        self.blocked = count == 0;
        Ok(count)
    }
}

fn is_unproved(tls: &SharedTls) -> bool {
    let tls = lock(tls);
    tls.is_handshaking() || tls.peer_certificates().is_none()
}

fn or_nothing_yet(result: io::Result<usize>) -> io::Result<usize> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_keep_their_order_whoever_writes_them_and_however_full_the_socket_is() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = Stream::dial(listener.local_addr().unwrap(), Session::Plain).unwrap();
        let (mut peer, _) = listener.accept().unwrap();
        peer.set_nonblocking(true).unwrap();
        let sent = Vec::from_iter((0..4_000_000u32).flat_map(u32::to_le_bytes));
        let mut couriers = crate::network::courier::Couriers::default();
        let (mut taken, mut by_courier, mut received) = (0, 0, Vec::new());
        for round in 0.. {
            stream.handle_writable();
            let piece = &sent[taken..sent.len().min(taken + 50_000)];
            let is_left = round % 3 > 0 && !piece.is_empty();
            let outlet = is_left.then(|| stream.leave(&mut piece.to_vec()).unwrap()).flatten();
            let count = if let Some(outlet) = outlet {
                couriers.deliver(&[outlet]);
                by_courier += 1;
                piece.len()
            } else {
                stream.write(piece).unwrap()
            };
            taken += count;
            if count == 0 {
                peer.read_to_end(&mut received).unwrap_err();
            }
            if received.len() >= sent.len() {
                break;
            }
        }
        assert!(received == sent && by_courier > 0);
    }

    #[test]
    fn a_dialled_connection_is_never_silent_for_long() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = Stream::dial(listener.local_addr().unwrap(), Session::Plain).unwrap();
        let socket = SockRef::from(&stream.socket.outlet.tcp);
        assert!(socket.keepalive().unwrap());
        assert!(socket.tcp_keepalive_time().unwrap().as_secs() <= 5);
    }
}
