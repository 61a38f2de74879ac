//! A proxy before each coordinator, for faults between a client and the cluster.

use std::{io, sync::Arc, time::Duration};

use ledgerline_model::Topology;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq)]
pub enum Mood {
    Whole,
    /// Requests are held up, and arrive later even if their sender has left.
    Cut,
    /// Half of the time, the link hangs up in place of an answer.
    LosingAnswers,
    /// Each part of an answer, of up to 16 KiB, takes so long.
    Slow(Duration),
}

pub struct Links {
    /// With the proxies' addresses.
    pub topology: Arc<Topology>,
    mood: watch::Sender<Mood>,
}

impl Links {
    pub async fn to_coordinators(topology: &Topology) -> Self {
        let (mut file, mood) = (topology.file().clone(), watch::Sender::new(Mood::Whole));
        for node in topology.coordinators() {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let proxy = listener.local_addr().unwrap().to_string();
            let target = std::mem::replace(&mut file.nodes[usize::from(node.0)].api, proxy);
            let mood = mood.subscribe();
            tokio::spawn(async move {
                while let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(carry(caller, target.clone(), mood.clone()));
                }
            });
        }
        Self { topology: Topology::new(file).unwrap().into(), mood }
    }

    pub fn set(&self, mood: Mood) {
        self.mood.send_replace(mood);
    }
}

async fn carry(
    mut caller: TcpStream,
    target: String,
    mut mood: watch::Receiver<Mood>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    caller.set_nodelay(true).and(server.set_nodelay(true))?;
    let (mut request, mut answer) = (vec![0; 16 << 10], vec![0; 16 << 10]);
    loop {
        tokio::select! {
            count = caller.read(&mut request) => {
                let count @ 1.. = count? else { return Ok(()) };
                let _ = mood.wait_for(|&mood| mood != Mood::Cut).await;
                server.write_all(&request[..count]).await?;
            }
            count = server.read(&mut answer) => {
                let count @ 1.. = count? else { return Ok(()) };
                if *mood.borrow() == Mood::LosingAnswers && fastrand::bool() {
                    return Ok(());
                }
                let now = *mood.borrow();
                if let Mood::Slow(delay) = now {
                    tokio::time::sleep(delay).await;
                }
                caller.write_all(&answer[..count]).await?;
            }
        }
    }
}
