//! Taking callers, any of whom may be a stranger until it has said hello.

use std::{io, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tracing::debug;

use super::{Network, connection::State, stream::Stream};

/// Beyond this, the stranger that has had longest gives way, so that idlers keep no peer out.
pub const STRANGERS: usize = 512;
/// A handshake takes the core thread's time, so a flood waits in the kernel's queue instead.
const CALLERS_AT_ONCE: usize = 16;
/// Callers that were accepted over seconds can all begin their handshakes in the same instant.
/// A turn serves this many, which is an estimated millisecond of key exchanges and signatures.
pub const HANDSHAKES_PER_TURN: usize = 4;
const PAUSE: Duration = Duration::from_millis(10);

impl<M: Serialize + DeserializeOwned> Network<M> {
    /// For a node that has few file descriptors to spare.
    pub fn with_strangers(self, most: usize) -> Self {
        Self { strangers: STRANGERS.min(most), ..self }
    }

    pub(super) fn accept(&mut self) {
        self.next_accept = self.now + PAUSE;
        for _ in 0..CALLERS_AT_ONCE {
            match self.listener.accept() {
                Ok((socket, remote)) => {
                    self.make_room();
                    let stream = self.session(None).and_then(|tls| Stream::new(socket, tls));
                    if let Err(error) = stream.and_then(|stream| self.add(stream, remote, None)) {
                        debug!(%remote, %error, "a caller left at once");
                    }
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    return self.has_callers = false;
                }
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                // Probably out of descriptors. It is tried again after the pause.
                Err(error) => return self.warn(format_args!("cannot accept a peer: {error}")),
            }
        }
    }

    /// Takes the connections that must wait for a later turn out of `ready`, which is sorted. Those
    /// that have yet to say hello are served in rotation, so that none of them starves. A coordinator's own few
    /// dials to other coordinators never wait: when it starts, its groups need those, and every store node calls.
    pub(super) fn defer_handshakes(&mut self, ready: &mut Vec<usize>) -> Vec<usize> {
        let is_colleague =
            |peer| [self.me, peer].map(|it| self.topology.is_coordinator(it)) == [true; 2];
        let is_greeting = |key: &mut usize| {
            let connection = self.connections.get(*key);
            connection
                .is_some_and(|it| it.state != State::Greeted && !it.peer.is_some_and(is_colleague))
        };
        let mut greeting = Vec::from_iter(ready.extract_if(.., is_greeting));
        let served_lately = greeting.partition_point(|&key| key <= self.last_handshake);
        greeting.rotate_left(served_lately);
        for key in greeting.drain(..greeting.len().min(HANDSHAKES_PER_TURN)) {
            self.last_handshake = key;
            ready.push(key);
        }
        greeting
    }

    fn make_room(&mut self) {
        let strangers = || self.connections.iter().filter(|(_, it)| it.peer.is_none());
        if strangers().count() >= self.strangers
            && let Some((oldest, _)) = strangers().min_by_key(|(_, it)| it.since)
        {
            self.connections.remove(oldest);
        }
    }
}
