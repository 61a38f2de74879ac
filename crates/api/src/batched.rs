//! While a node turns calls away for want of a window, a connection is read and written only now and then.
//!
//! A crowd's calls arrive one by one, and to wake for each costs more than all the rest of turning it
//! away. Beside the wait of a crowded node the pauses are short, and they leave its cores to the calls
//! that it has taken on.

use std::task::{Context, Poll, ready};
use std::{io, io::IoSlice, mem, pin::Pin, time::Duration};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use crate::{NodeHandle, channel::Shed};

const PAUSE: Duration = Duration::from_millis(20);
/// So much is a batch already, so large requests and answers are not slowed.
const BATCH_BYTES: usize = 64 << 10;

pub struct Batched {
    state: State,
    node: NodeHandle,
    /// Read and written since the last batch ended.
    bytes: usize,
    /// How many calls the node had turned away by then.
    turned_away: u64,
}

enum State {
    Awake(TcpStream),
    /// The runtime does not watch the socket, or each packet would still wake one of its threads.
    Paused(std::net::TcpStream, Pin<Box<Sleep>>),
    Failed,
}

impl Batched {
    pub fn new(socket: TcpStream, node: NodeHandle) -> Self {
        let turned_away = node.count_of(Shed::BeyondWindow);
        Self { state: State::Awake(socket), node, bytes: 0, turned_away }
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
        let room = buffer.remaining();
        ready!(ready!(self.poll_socket(context))?.poll_read(context, buffer))?;
        self.bytes += room - buffer.remaining();
        Poll::Ready(Ok(()))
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
        self.bytes += written;
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// The HTTP library flushes when it has done all that it can, so this is where a batch ends.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let (bytes, turned_away) =
            (mem::take(&mut self.bytes), self.node.count_of(Shed::BeyondWindow));
        if bytes > 0
            && mem::replace(&mut self.turned_away, turned_away) < turned_away
            && bytes < BATCH_BYTES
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
    async fn a_connection_pauses_only_while_calls_are_turned_away_and_loses_nothing() {
        let (listener, node) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), crate::channel(|| ()).0);
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut server = Batched::new(listener.accept().await.unwrap().0, node.clone());
        for (byte, is_turning_away) in (0..).zip([false, true, true, false]) {
            if is_turning_away {
                node.turn_away(0, Shed::BeyondWindow);
            }
            let began = Instant::now();
            server.write_u8(byte).await.unwrap();
            server.flush().await.unwrap();
            assert_eq!(matches!(server.state, State::Paused(..)), is_turning_away);
            let echo = client.read_u8().await.unwrap();
            client.write_u8(echo).await.unwrap();
            assert_eq!(server.read_u8().await.unwrap(), byte);
            assert!(!is_turning_away || began.elapsed() >= PAUSE);
        }
    }
}
