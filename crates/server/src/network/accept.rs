//! Taking callers, any of whom may be a stranger until it has said hello.

use std::{io, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tracing::debug;

use super::{Network, stream::Stream};

/// Beyond this, the stranger that has had longest gives way, so that idlers keep no peer out.
pub const STRANGERS: usize = 512;
/// A handshake takes the core thread's time, so a flood waits in the kernel's queue instead.
const CALLERS_AT_ONCE: usize = 16;
const PAUSE: Duration = Duration::from_millis(10);

impl<M: Serialize + DeserializeOwned> Network<M> {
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

    fn make_room(&mut self) {
        let strangers = || self.connections.iter().filter(|(_, it)| it.peer.is_none());
        if strangers().count() >= STRANGERS
            && let Some((oldest, _)) = strangers().min_by_key(|(_, it)| it.since)
        {
            self.connections.remove(oldest);
        }
    }
}
