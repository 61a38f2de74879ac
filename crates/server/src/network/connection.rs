//! One connection: frames in, bytes out, and what is left over in either direction.

use std::{io, mem, net::SocketAddr, os::fd::RawFd, sync::Arc};

use ledgerline_model::NodeId;
use ledgerline_protocol::Moment;
use mio::event::Event;

use super::courier::Outlet;
use super::frame::{self, BadFrame};
use super::{hello::HELLO_BYTES, intake::Intake, receipts::Chain, stream::Stream};

/// How often one connection is read at a go. TLS can take in bytes and give out none.
const READS_AT_ONCE: usize = 8;
/// A buffer that a rare large message grew beyond this is given back once it is empty.
const KEPT_BYTES: usize = 1 << 20;

pub struct Connection {
    stream: Stream,
    pub remote: SocketAddr,
    /// Known from the start if we dialled, and otherwise from its hello.
    pub peer: Option<NodeId>,
    pub state: State,
    pub since: Moment,
    pub chain: Chain,
    /// The largest frame that is taken. It is raised once the other end has said who it is.
    frame_bytes: usize,
    readable: bool,
    /// The stream's end has arrived behind its data, and will raise no event of its own.
    ending: bool,
    /// What has been read and not passed on: as a rule, a frame whose rest has not arrived.
    partial: Vec<u8>,
    /// The last turn had no room for more messages, so `partial` may begin with whole frames.
    is_cut_short: bool,
    outgoing: Vec<u8>,
    written: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Dialling,
    AwaitingHello,
    Greeted,
}

/// What a frame holds.
#[derive(Clone, Copy)]
pub enum Content {
    Hello,
    Note,
    Message,
}

/// Why a connection is closed.
#[derive(Debug, thiserror::Error)]
pub enum Closed {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Frame(#[from] BadFrame),
    #[error("{0}")]
    Refused(String),
}

impl Closed {
    /// Whether the other end did something wrong, of which an operator should hear.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Self::Io(error) if error.kind() != io::ErrorKind::InvalidData)
    }

    /// Whether either end refused the other's certificate for its authority.
    pub fn means_unknown_authority(&self) -> bool {
        use rustls::AlertDescription::{DecryptError, UnknownCA};
        use rustls::CertificateError::{BadSignature, UnknownIssuer};
        use rustls::Error::{AlertReceived, InvalidCertificate};
        let Self::Io(error) = self else { return false };
        let cause = error.get_ref().and_then(|it| it.downcast_ref());
        matches!(
            cause,
            Some(
                InvalidCertificate(UnknownIssuer | BadSignature)
                    | AlertReceived(UnknownCA | DecryptError)
            )
        )
    }

    /// Whether nothing listened where a dial went.
    pub fn means_absent(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Whether the other machine answered that no process is there. Silence says no such thing.
    pub fn means_gone(&self) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
        matches!(self, Self::Io(error)
            if matches!(error.kind(), BrokenPipe | ConnectionRefused | ConnectionReset | UnexpectedEof))
    }
}

impl Connection {
    /// `hello` is the first thing to be written.
    pub fn new(
        stream: Stream,
        remote: SocketAddr,
        dialled: Option<NodeId>,
        hello: Vec<u8>,
        now: Moment,
    ) -> Self {
        Self {
            stream,
            remote,
            peer: dialled,
            state: if dialled.is_some() { State::Dialling } else { State::AwaitingHello },
            since: now,
            chain: Chain::default(),
            frame_bytes: HELLO_BYTES,
            readable: false,
            ending: false,
            partial: Vec::new(),
            is_cut_short: false,
            outgoing: hello,
            written: 0,
        }
    }

    pub fn handle_event(&mut self, event: &Event) {
        self.ending |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.ending;
        if event.is_writable() {
            self.stream.handle_writable();
        }
    }

    /// Returns whether the dial has just succeeded.
    pub fn finish_dial(&mut self) -> io::Result<bool> {
        let finished = self.state == State::Dialling && self.stream.is_open()?;
        if finished {
            self.state = State::AwaitingHello;
        }
        Ok(finished)
    }

    /// There is more to read, for which no event will come.
    pub fn has_more(&self) -> bool {
        self.readable || self.is_cut_short
    }

    /// Passes on each whole frame. The first is the hello.
    /// `handle` returns the size of the largest frame that may follow.
    /// Frames are handled where they lie in `scratch`, so most bytes are never copied.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        intake: &mut Intake,
        mut handle: impl FnMut(Content, &Stream, &[u8], &mut Intake) -> Result<usize, Closed>,
    ) -> Result<(), Closed> {
        // These come first, so that a peer that has left is heard out before its end is seen.
        if self.is_cut_short {
            self.take_in(&[], intake, &mut handle)?;
        }
        for _ in 0..READS_AT_ONCE {
            let most = intake.readable_bytes();
            if !self.readable || most == 0 {
                break;
            }
            let count;
            (count, self.readable) = self.stream.read(scratch, most, self.ending)?;
            intake.count_bytes(count);
            self.take_in(&scratch[..count], intake, &mut handle)?;
        }
        Ok(())
    }

    fn take_in(
        &mut self,
        arrived: &[u8],
        intake: &mut Intake,
        handle: &mut impl FnMut(Content, &Stream, &[u8], &mut Intake) -> Result<usize, Closed>,
    ) -> Result<(), Closed> {
        let mut partial = mem::take(&mut self.partial);
        if partial.is_empty() {
            partial.extend_from_slice(self.take_frames(arrived, intake, handle)?);
        } else {
            partial.extend_from_slice(arrived);
            let left = self.take_frames(&partial, intake, handle)?.len();
            partial.drain(..partial.len() - left);
        }
        self.is_cut_short = !partial.is_empty() && !intake.has_room_for_a_message();
        self.partial = trimmed(partial);
        Ok(())
    }

    fn take_frames<'a>(
        &mut self,
        mut bytes: &'a [u8],
        intake: &mut Intake,
        handle: &mut impl FnMut(Content, &Stream, &[u8], &mut Intake) -> Result<usize, Closed>,
    ) -> Result<&'a [u8], Closed> {
        while intake.has_room_for_a_message() {
            let (content, payload) = match self.state {
                State::Greeted if frame::is_note(bytes) => {
                    (Content::Note, frame::take_note(&mut bytes)?)
                }
                State::Greeted => (Content::Message, frame::take(&mut bytes, self.frame_bytes)?),
                _ => (Content::Hello, frame::take(&mut bytes, self.frame_bytes)?),
            };
            let Some(payload) = payload else { break };
            intake.count_message();
            self.frame_bytes = handle(content, &self.stream, payload, intake)?;
            self.state = State::Greeted;
        }
        Ok(bytes)
    }

    pub fn socket(&self) -> RawFd {
        self.stream.socket()
    }

    pub fn has_asked_for_a_node(&self) -> bool {
        self.stream.has_asked_for_a_node()
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.outgoing.len() - self.written
    }

    /// Takes all of `frames`, to be written after what it already has.
    pub fn queue(&mut self, frames: &mut Vec<u8>) {
        if self.outgoing.is_empty() {
            mem::swap(&mut self.outgoing, frames);
        } else {
            self.outgoing.append(frames);
            *frames = trimmed(mem::take(frames));
        }
    }

    /// In place of [`write`](Self::write), if a courier can have all that there is.
    pub fn leave(&mut self) -> io::Result<Option<Arc<Outlet>>> {
        let is_fit = self.written == 0 && (1..KEPT_BYTES).contains(&self.outgoing.len());
        if is_fit { self.stream.leave(&mut self.outgoing) } else { Ok(None) }
    }

    /// Writes as much as the stream will take.
    pub fn write(&mut self) -> io::Result<()> {
        if self.state == State::Dialling {
            return Ok(());
        }
        self.written += self.stream.write(&self.outgoing[self.written..])?;
        if self.written >= self.unwritten_bytes() {
            self.outgoing.drain(..mem::take(&mut self.written));
            self.outgoing = trimmed(mem::take(&mut self.outgoing));
        }
        Ok(())
    }
}

fn trimmed(buffer: Vec<u8>) -> Vec<u8> {
    if buffer.is_empty() && buffer.capacity() > KEPT_BYTES { Vec::new() } else { buffer }
}
