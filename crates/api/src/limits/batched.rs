//! While a connection's calls are turned away for want of a window, it is served only now and then.
//!
//! A crowd's calls arrive one by one, and to wake for each costs more than all the rest of turning it
//! away. Beside the wait of a crowded node the pauses are short, and they leave its cores to the calls
//! that it has taken on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::{io, io::IoSlice, mem, pin::Pin, time::Duration};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

const PAUSE: Duration = Duration::from_millis(20);
/// So much is a batch already. It is less than the HTTP library writes between two flushes when it has
/// more, so large answers are not slowed.
const BATCH_BYTES: usize = 8 << 10;

pub struct Batched {
    state: State,
    excess: Excess,
    /// Since the last flush.
    written: usize,
}

/// How a connection's streams tell it that they have turned calls away.
#[derive(Clone, Default)]
pub struct Excess(Arc<AtomicBool>);

impl Excess {
    pub fn note(&self) {
        self.0.store(true, Relaxed);
    }
}

enum State {
    Awake(TcpStream),
    /// The runtime does not watch the socket, or each packet would still wake one of its threads.
    Paused(std::net::TcpStream, Pin<Box<Sleep>>),
    Failed,
}

impl Batched {
    pub fn new(socket: TcpStream, excess: Excess) -> Self {
        Self { state: State::Awake(socket), excess, written: 0 }
    }

    fn poll_socket(&mut self, context: &mut Context) -> Poll<io::Result<Pin<&mut TcpStream>>> {
        if let State::Paused(_, pause) = &mut self.state {
            ready!(pause.as_mut().poll(context));
            if let State::Paused(socket, _) = mem::replace(&mut self.state, State::Failed) {
                self.state = State::Awake(TcpStream::from_std(socket)?);
            }
        }
        match &mut self.state {
            State::Awake(socket) => Poll::Ready(Ok(Pin::new(socket))),
            _ => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        }
    }
}

impl AsyncRead for Batched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_socket(context))?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Batched {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let socket = ready!(self.poll_socket(context))?;
        let written = ready!(socket.poll_write_vectored(context, slices))?;
        self.written += written;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// The HTTP library flushes when it has done all that it can, so this is where a batch ends.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if (1..BATCH_BYTES).contains(&mem::take(&mut self.written))
            && self.excess.0.swap(false, Relaxed)
            && let State::Awake(socket) = mem::replace(&mut self.state, State::Failed)
        {
            self.state = State::Paused(socket.into_std()?, Box::pin(sleep(PAUSE)));
            // Whatever waited for the socket must now wait for the pause.
            let _ = self.poll_socket(context)?;
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_socket(context))?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::{net::TcpListener, time::Instant};

    use super::*;

    #[tokio::test]
    async fn a_connection_pauses_only_after_a_small_write_while_its_calls_are_turned_away() {
        let (listener, excess) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), Excess::default());
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = Batched::new(listener.accept().await.unwrap().0, excess.clone());
        // HTTP/2's smallest limit on a frame is 16 KiB.
        for (bytes, has_excess) in [(1, false), (2, true), (3, false), (16 << 10, true)] {
            if has_excess {
                excess.note();
            }
            let (began, pauses) = (Instant::now(), has_excess && bytes < 100);
            server.write_all(&vec![7; bytes]).await.unwrap();
            server.flush().await.unwrap();
            assert_eq!(matches!(server.state, State::Paused(..)), pauses);
            client.read_exact(&mut vec![0; bytes]).await.unwrap();
            client.write_u64(bytes as u64).await.unwrap();
            assert_eq!(server.read_u64().await.unwrap(), bytes as u64);
            assert!(!pauses || began.elapsed() >= PAUSE);
        }
    }
}
