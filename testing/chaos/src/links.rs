//! The network between the nodes, which can be cut or slowed without root.
//!
//! Each node's address in the cluster file is a proxy's. The proxy learns from the hello who has
//! dialled, and from then on obeys the cuts between those two, each direction on its own.
//! Clients reach the nodes directly, so they can still put questions to a leader that is cut off.

use std::sync::{Arc, Mutex};
use std::{collections::HashMap, io, net::SocketAddr, time::Duration};

use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tokio::{runtime::Runtime, task::JoinHandle};

/// From the first node to the second.
pub type Link = (NodeId, NodeId);

#[derive(Default)]
struct Faults {
    cuts: HashMap<Link, Cut>,
    limp: Option<(NodeId, Limp)>,
    bottleneck: Option<Bottleneck>,
}

/// One queue, which all that a node sends and receives has to share.
struct Bottleneck {
    node: NodeId,
    empty_at: Mutex<Instant>,
}

impl Bottleneck {
    /// 8 Mbit/s.
    const PER_BYTE: Duration = Duration::from_micros(1);
    /// While the queue is this long, senders have to wait.
    const LONGEST: Duration = Duration::from_secs(1);
    /// A connection adds no more at a time, so that connections share the queue fairly.
    const SHARE_BYTES: usize = 4 << 10;

    /// Returns when those bytes are through.
    fn enqueue(&self, bytes: usize) -> Instant {
        let mut empty_at = self.empty_at.lock().expect("nothing panics while it holds this");
        *empty_at = Instant::now().max(*empty_at) + Self::PER_BYTE * bytes as u32;
        *empty_at
    }
}

impl Faults {
    fn bottleneck_of(&self, (from, to): Link) -> Option<&Bottleneck> {
        self.bottleneck.as_ref().filter(|it| [from, to].contains(&it.node))
    }
}

/// Reads that may be on their way over one link. Beyond them the sender has to wait.
const READS_IN_TRANSIT: usize = 256;
const READ_BYTES: usize = 64 << 10;

/// What becomes of all that one node sends, when its link is poor and not cut.
#[derive(Clone, Copy, Debug)]
pub enum Limp {
    /// It takes 60 to 90 ms longer.
    Slow,
    /// One write in twenty is sent again after 200 ms, as by TCP, and those behind it wait.
    Lossy,
}

impl Limp {
    fn delay(self) -> Duration {
        Duration::from_millis(match self {
            Self::Slow => fastrand::u64(60..=90),
            Self::Lossy if fastrand::u32(..20) == 0 => 200,
            Self::Lossy => 0,
        })
    }
}

/// What becomes of the bytes that meet a cut.
#[derive(Clone, Copy, Debug)]
pub enum Cut {
    /// Silence. They arrive, late, once it is healed.
    Hold,
    /// Silence. They never arrive, and their connection closes once it is healed.
    Lose,
    /// Their connection closes at once, as if the other node had died.
    Reset,
}

pub struct Links {
    runtime: Runtime,
    topology: Arc<Topology>,
    cuts: watch::Sender<Faults>,
    listeners: HashMap<NodeId, JoinHandle<()>>,
}

impl Links {
    /// `topology` says where the nodes really listen.
    pub fn new(runtime: Runtime, topology: Arc<Topology>) -> Self {
        Self { runtime, topology, cuts: watch::Sender::default(), listeners: HashMap::new() }
    }

    /// Gives the node a new address. The one that it had refuses connections from now on.
    pub fn listen_for(&mut self, to: NodeId) -> io::Result<SocketAddr> {
        let listener = self.runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let address = listener.local_addr()?;
        let (topology, cuts) = (self.topology.clone(), self.cuts.subscribe());
        let accept = async move {
            loop {
                match listener.accept().await {
                    Ok((caller, _)) => {
                        tokio::spawn(relay(caller, to, topology.clone(), cuts.clone()));
                    }
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        };
        if let Some(old) = self.listeners.insert(to, self.runtime.spawn(accept)) {
            old.abort();
        }
        Ok(address)
    }

    /// Exactly these are cut from now on.
    pub fn set_cuts(&self, cuts: impl Iterator<Item = (Link, Cut)>) {
        self.cuts.send_modify(|faults| faults.cuts = cuts.collect());
    }

    pub fn set_limp(&self, limp: Option<(NodeId, Limp)>) {
        self.cuts.send_modify(|faults| faults.limp = limp);
    }

    pub fn set_bottleneck(&self, node: Option<NodeId>) {
        let at = |node| Bottleneck { node, empty_at: Mutex::new(Instant::now()) };
        self.cuts.send_modify(|faults| faults.bottleneck = node.map(at));
    }
}

async fn relay(
    mut caller: TcpStream,
    to: NodeId,
    topology: Arc<Topology>,
    mut cuts: watch::Receiver<Faults>,
) -> io::Result<()> {
    let (hello, name) = read_hello(&mut caller).await?;
    let from = topology.node_named(&name).ok_or(io::ErrorKind::InvalidData)?;
    pass((from, to), &mut cuts).await?;
    let mut callee = TcpStream::connect(&topology.node(to).peer).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    callee.write_all(&hello).await?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::select! {
        ended = pump(from_caller, to_callee, (from, to), cuts.clone()) => ended,
        ended = pump(from_callee, to_caller, (to, from), cuts) => ended,
    }
}

/// The first frame, and the name of its sender.
async fn read_hello(caller: &mut TcpStream) -> io::Result<(Vec<u8>, String)> {
    const HEADER_BYTES: usize = 8;
    let mut frame = vec![0; HEADER_BYTES];
    caller.read_exact(&mut frame).await?;
    frame.resize(HEADER_BYTES + usize::from(u16::from_le_bytes([frame[0], frame[1]])), 0);
    caller.read_exact(&mut frame[HEADER_BYTES..]).await?;
    let (_version, _cluster, _fingerprint, name): (u32, &str, u64, String) =
        codec::decode(&frame[HEADER_BYTES..]).map_err(io::Error::other)?;
    Ok((frame, name))
}

async fn pump(
    mut source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
    link: Link,
    mut cuts: watch::Receiver<Faults>,
) -> io::Result<()> {
    let (sender, mut in_transit) = mpsc::channel::<(Option<Instant>, Vec<u8>)>(READS_IN_TRANSIT);
    let faults = cuts.clone();
    let take = async move {
        let mut buffer = vec![0; READ_BYTES];
        let most = || faults.borrow().bottleneck_of(link).map(|_| Bottleneck::SHARE_BYTES);
        // An error ends the stream too, once what came before it has been delivered.
        while let Ok(count @ 1..) = source.read(&mut buffer[..most().unwrap_or(READ_BYTES)]).await {
            let limp = faults.borrow().limp.filter(|(node, _)| *node == link.0);
            let due = limp.map(|(_, limp)| Instant::now() + limp.delay());
            let through = faults.borrow().bottleneck_of(link).map(|it| it.enqueue(count));
            let read = (due.max(through), buffer[..count].to_vec());
            sender.send(read).await.map_err(io::Error::other)?;
            if let Some(through) = through {
                sleep_until(through - Bottleneck::LONGEST).await;
            }
        }
        Ok(())
    };
    let deliver = async move {
        loop {
            let read = in_transit.recv().await;
            if let Some((Some(due), _)) = read.as_ref().filter(|it| it.0 > Some(Instant::now())) {
                sleep_until(*due).await;
            }
            // The end of the stream waits here too: nobody hears of a death behind a cut.
            pass(link, &mut cuts).await?;
            let Some((_, bytes)) = read else { return io::Result::Ok(()) };
            sink.write_all(&bytes).await?;
        }
    };
    tokio::try_join!(take, deliver).map(drop)
}

/// Waits until the link is whole. An error means that the connection must close.
async fn pass(link: Link, cuts: &mut watch::Receiver<Faults>) -> io::Result<()> {
    let Some(cut) = cuts.borrow().cuts.get(&link).copied() else { return Ok(()) };
    if !matches!(cut, Cut::Reset) {
        cuts.wait_for(|faults| !faults.cuts.contains_key(&link)).await.map_err(io::Error::other)?;
    }
    match cut {
        Cut::Hold => Ok(()),
        Cut::Lose | Cut::Reset => Err(io::ErrorKind::ConnectionReset.into()),
    }
}
