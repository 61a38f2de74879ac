//! The API's threads, and the orderly exit that they carry out on SIGTERM or SIGINT.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::{io, net::TcpListener, process, thread, time::Duration};

use ledgerline_api::{Inbox, NodeHandle, Port, Process};
use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::{Admin, Request, Response};
use rustls::ServerConfig;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::{expiry, os, sleep::Bell};

/// Leaving is always safe, so a handover that takes longer than this is given up.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(1000);
/// For the last answers to be written to clients that are slow to take them.
const FAREWELL_TIMEOUT: Duration = Duration::from_millis(100);
const HANDOVER_POLL: Duration = Duration::from_millis(20);
/// An orderly exit needs the core thread, which may be stuck on a disk. So this
/// long after the signal the process ends regardless, which to the cluster is an ordinary crash.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// What the API's threads serve clients with.
pub struct Front {
    pub listener: TcpListener,
    pub connections: usize,
    pub tls: Option<Arc<ServerConfig>>,
    pub process: Process,
}

/// The core thread's end.
pub struct Edge {
    pub inbox: Inbox,
    unanswered: Arc<AtomicUsize>,
    ended: mpsc::Receiver<io::Result<()>>,
    _runtime: Runtime,
}

impl Edge {
    /// Notes one turn's requests and responses.
    pub fn count(&self, taken: usize, answered: usize) {
        self.unanswered.store(self.unanswered.load(Relaxed) + taken - answered, Relaxed);
    }

    pub fn has_ended(&self) -> io::Result<bool> {
        self.ended.try_recv().map_or(Ok(false), |result| result.map(|()| true))
    }
}

pub fn start(
    front: Front,
    topology: Arc<Topology>,
    me: NodeId,
    bell: Arc<Bell>,
) -> io::Result<Edge> {
    // A store node's API answers only operators.
    let workers = if topology.is_coordinator(me) { 2 } else { 1 };
    let runtime = Builder::new_multi_thread()
        .worker_threads(workers)
        .thread_name("api")
        .enable_all()
        .build()?;
    let (node, inbox) = ledgerline_api::channel({
        let bell = bell.clone();
        move || bell.knock()
    });
    let (end, ended) = mpsc::sync_channel(1);
    let unanswered = Arc::<AtomicUsize>::default();
    let serving = serve_until_signal(front, topology, me, node, unanswered.clone());
    runtime.spawn(async move {
        let _ = end.send(serving.await);
        bell.ring();
    });
    Ok(Edge { inbox, unanswered, ended, _runtime: runtime })
}

async fn serve_until_signal(
    Front { listener, connections, tls, process }: Front,
    topology: Arc<Topology>,
    me: NodeId,
    node: NodeHandle,
    unanswered: Arc<AtomicUsize>,
) -> io::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    for lifetime in &process.certificates {
        tokio::spawn(expiry::watch(lifetime.clone()));
    }
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let port = Port { listener, connections, age: |socket| os::connection_age(socket.into()) };
    tokio::select! {
        result = ledgerline_api::serve(port, tls, topology, me, node.clone(), process) => {
            return result;
        }
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    // Its status tells a supervisor that the exit was not orderly.
    thread::Builder::new().name("exit".into()).spawn(|| {
        thread::sleep(EXIT_TIMEOUT);
        process::exit(1);
    })?;
    // New connections are refused from here on, and so is new work on those that are open.
    node.leave();
    info!("handing over");
    if timeout(HANDOVER_TIMEOUT, hand_over(&node, me, &unanswered)).await.is_err() {
        warn!("leaving with the handover unfinished");
        node.give_up();
    }
    // The last responses, and the last votes for a successor, are still on their way out.
    let farewell = async {
        sleep(HANDOVER_POLL).await;
        while node.has_unsent_answers() {
            sleep(HANDOVER_POLL).await;
        }
    };
    let _ = timeout(FAREWELL_TIMEOUT, farewell).await;
    sleep(HANDOVER_POLL).await;
    Ok(())
}

async fn hand_over(node: &NodeHandle, me: NodeId, unanswered: &AtomicUsize) {
    let admin = |admin| node.call(Request::Admin(me, admin), HANDOVER_TIMEOUT);
    admin(Admin::Drain).await;
    loop {
        if let Response::Status(status) = admin(Admin::Status).await
            && status.replicas.iter().all(|replica| replica.leader != Some(me))
            && unanswered.load(Relaxed) == 0
        {
            break;
        }
        sleep(HANDOVER_POLL).await;
    }
}
