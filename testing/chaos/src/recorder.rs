//! The real client, with every call written down.
//!
//! A call is noted before it is sent and its answer after it has come, so the record only ever
//! makes a call look longer than it was. That can hide a violation of real-time order by
//! microseconds, but never invent one.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};
use std::{fs::File, path::Path};

use ledgerline_client::{Client, Encoded, Error, Verdict};
use ledgerline_history::{Ask, History, Terms};
use ledgerline_model::{NodeId, Outcome, ReadRequest, ReadResponse, Topology, Transaction, TxnId};
use ledgerline_protocol::{Response, Unavailable};
use serde_json::json;

/// For things that are promised, but not by any time.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Recorder {
    client: Client,
    started: Instant,
    started_unix_ms: u64,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    history: History,
    /// Ids that were sent, and whose outcome nobody has heard.
    unsettled: BTreeSet<TxnId>,
}

/// Where a call goes, and how long its caller waits.
#[derive(Clone, Copy)]
pub struct Way {
    /// Without one, the client finds the leader.
    pub via: Option<NodeId>,
    pub timeout: Duration,
}

/// A transaction that is in the history, and may be sent any number of times.
pub struct Entered {
    ask: Ask,
    encoded: Encoded,
}

impl Entered {
    pub fn id(&self) -> TxnId {
        self.encoded.id()
    }
}

impl Recorder {
    pub fn new(topology: Arc<Topology>) -> Self {
        let (started, started_unix_ms) = (Instant::now(), unix_ms());
        Self { client: Client::new(topology), started, started_unix_ms, record: Mutex::default() }
    }

    pub fn topology(&self) -> &Topology {
        self.client.topology()
    }

    /// By group, as the client believes.
    pub fn leaders(&self) -> Vec<Option<NodeId>> {
        self.topology().groups().iter().map(|group| self.client.leader_of(group.id)).collect()
    }

    pub fn terms(&self) -> Terms {
        let retention = self.topology().file().retention;
        Terms { retention, fastest_start_unix_ms: self.started_unix_ms, ..Terms::default() }
    }

    pub fn unsettled(&self) -> Vec<TxnId> {
        self.record().unsettled.iter().copied().collect()
    }

    pub fn with_history<T>(&self, look: impl FnOnce(&History) -> T) -> T {
        look(&self.record().history)
    }

    pub fn enter(&self, transaction: Transaction) -> Entered {
        let encoded = Encoded::from(&transaction);
        Entered { ask: self.record().history.add(transaction), encoded }
    }

    pub async fn commit(&self, way: Way, transaction: &Entered) -> Option<Outcome> {
        let send = async |client: Client| match client.commit(&transaction.encoded).await {
            Ok(Verdict::Committed(at)) => Ok(Response::Decided(Outcome::Committed(at))),
            Ok(Verdict::Aborted { reason, op }) => {
                Ok(Response::Decided(Outcome::Aborted { reason, op }))
            }
            Ok(Verdict::Unknown(_)) => Ok(Response::Unavailable(Unavailable::TimedOut)),
            Err(rejection) => Err(rejection.into()),
        };
        outcome(self.call(way, transaction.ask.clone(), send).await)
    }

    pub async fn lookup(&self, way: Way, id: TxnId) -> Option<Outcome> {
        let send = async move |client: Client| {
            Ok(client.lookup(id).await?.map_or(Response::Undecided, Response::Decided))
        };
        outcome(self.call(way, Ask::Lookup(id), send).await)
    }

    pub async fn resolve(&self, way: Way, id: TxnId) -> Option<Outcome> {
        let send = async move |client: Client| client.resolve(id).await.map(Response::Decided);
        outcome(self.call(way, Ask::Resolve(id), send).await)
    }

    pub async fn read(&self, way: Way, request: ReadRequest) -> Option<ReadResponse> {
        let ask = Ask::Read(request.clone());
        let send = async move |client: Client| match request.snapshot {
            None => client.read(request.reads).await.map(Response::Read),
            Some(snapshot) => client.read_at(snapshot, request.reads).await.map(Response::Read),
        };
        match self.call(way, ask, send).await {
            Response::Read(response) => Some(response),
            _ => None,
        }
    }

    async fn call<F>(&self, way: Way, ask: Ask, send: impl FnOnce(Client) -> F) -> Response
    where
        F: Future<Output = Result<Response, Error>>,
    {
        let id = ask.id();
        let call = {
            let mut record = self.record();
            if let Ask::Commit { id, .. } = ask {
                record.unsettled.insert(id);
            }
            record.history.sent(ask, way.via, self.started.elapsed())
        };
        let client = self.client.with_timeout(way.timeout);
        let response = match send(way.via.map_or(client.clone(), |node| client.via(node))).await {
            Ok(response) => response,
            Err(Error::Rejected(rejection)) => Response::Rejected(rejection),
            Err(Error::Unavailable(_)) => Response::Unavailable(Unavailable::TimedOut),
        };
        let mut record = self.record();
        if let (Some(id), Response::Decided(_)) = (id, &response) {
            record.unsettled.remove(&id);
        }
        record.history.answered(call, response.clone(), self.started.elapsed());
        response
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("nothing panics while it writes the record")
    }
}

fn outcome(response: Response) -> Option<Outcome> {
    if let Response::Decided(outcome) = response { Some(outcome) } else { None }
}

pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// One line for each call, in the order sent. Times are seconds since the era began.
pub fn write(history: &History, path: &Path) -> io::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for call in &history.calls {
        let ask = match &call.ask {
            Ask::Commit { id, content } => json!({"commit": history.contents[id][*content]}),
            Ask::Lookup(id) => json!({"lookup": id}),
            Ask::Resolve(id) => json!({"resolve": id}),
            Ask::Read(request) => json!({"read": request}),
        };
        let (heard, answer) = call.answer.as_ref().map(|(at, answer)| (at.at, answer)).unzip();
        let (sent, heard) = (call.sent.at.as_secs_f64(), heard.map(|at| at.as_secs_f64()));
        let via = call.node;
        let line = json!({"sent": sent, "heard": heard, "via": via, "ask": ask, "answer": answer});
        writeln!(file, "{line}")?;
    }
    file.flush()
}
