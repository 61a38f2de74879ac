//! A cluster for one test, and ways to look at it.

use std::ops::Deref;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use ledgerline_client::{Client, Credentials, Documents, Kv, Ledger, Verdict};
use ledgerline_local::{LocalCluster, Shape};
use ledgerline_model::status::{ReplicaStatus, ShardStats, Standing, Work};
use ledgerline_model::{Answer, Group, NodeId, Op, Read, Reason, Timestamp, kv};
use tokio::sync::{Semaphore, SemaphorePermit};

pub const BINARY: &str = env!("CARGO_BIN_EXE_ledgerline");
/// For what has no promised bound. Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// The promised bound on learning an outcome and clearing its locks.
pub const PROMISED: Duration = Duration::from_secs(5);

/// However many cores there are, the clusters share one disk.
static CLUSTERS: Semaphore = Semaphore::const_new(6);

pub struct Cluster {
    nodes: LocalCluster,
    pub client: Client,
    _turn: SemaphorePermit<'static>,
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.nodes
    }
}

impl Cluster {
    pub async fn small() -> Self {
        Self::start("small").await
    }

    pub async fn start(shape: &str) -> Self {
        Self::of_shape(shape.parse().unwrap()).await
    }

    pub async fn of_shape(shape: Shape) -> Self {
        Self::launch(shape, Ok).await
    }

    /// With TLS and tokens. Its client has the root token.
    pub async fn secure() -> Self {
        Self::launch(Shape::Small, LocalCluster::secure).await
    }

    pub async fn launch(
        shape: Shape,
        adjust: fn(LocalCluster) -> anyhow::Result<LocalCluster>,
    ) -> Self {
        let turn = CLUSTERS.acquire().await.unwrap();
        let nodes = LocalCluster::prepare(BINARY.as_ref(), None, &shape);
        Self::of(nodes.and_then(adjust).and_then(LocalCluster::launch).unwrap(), turn)
    }

    /// Starts the one that is there.
    pub async fn in_directory(dir: &std::path::Path) -> Self {
        let turn = CLUSTERS.acquire().await.unwrap();
        Self::of(LocalCluster::start(BINARY.as_ref(), Some(dir), &Shape::Small).unwrap(), turn)
    }

    /// Stops an insecure cluster, and starts it again as [`Self::secure`] would have.
    pub fn secured(self) -> Self {
        self.kill_all();
        Self::of(self.nodes.secure().and_then(LocalCluster::launch).unwrap(), self._turn)
    }

    fn of(nodes: LocalCluster, turn: SemaphorePermit<'static>) -> Self {
        let credentials =
            Credentials { token: nodes.keys().read_root_token().ok(), ..Default::default() };
        let client = Client::new_as(nodes.topology().clone(), credentials).with_timeout(PATIENCE);
        Self { nodes, client, _turn: turn }
    }

    pub fn group(&self, name: &str) -> &Group {
        self.topology().groups().iter().find(|group| group.name == name).unwrap()
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.topology().node(node).name
    }

    /// `None` if the node does not answer.
    pub async fn replica(&self, group: &Group, node: NodeId) -> Option<ReplicaStatus> {
        let status = self.client.with_timeout(Duration::from_secs(1)).node(node).status().await;
        status.ok()?.replicas.into_iter().find(|replica| replica.group == group.id)
    }

    pub async fn replicas(&self, group: &Group) -> Vec<Option<ReplicaStatus>> {
        join_all(group.members.map(|node| self.replica(group, node))).await
    }

    /// The leader first.
    pub async fn roles(&self, group: &Group) -> [NodeId; 3] {
        eventually("a leader", async || {
            let replicas = self.replicas(group).await;
            let serving = (0..3).filter(|&seat| replicas[seat].iter().any(|r| r.serving));
            let mut members = group.members.three();
            members
                .rotate_left(serving.max_by_key(|&seat| replicas[seat].as_ref().map(|r| r.term))?);
            Some(members)
        })
        .await
    }

    /// The attempts that hold keys, summed over the replicas of a shard, if all of them answer.
    pub async fn holders(&self, shard: &Group) -> Option<u64> {
        self.replicas(shard)
            .await
            .iter()
            .map(|replica| Some(stats(replica.as_ref()?).holders))
            .sum()
    }

    pub async fn until_nothing_is_held(&self) {
        for shard in self.topology().shards() {
            until("every key to be free", async || self.holders(shard).await == Some(0)).await;
        }
    }

    pub async fn until_sound(&self, group: &Group, node: NodeId) {
        until("a replica to catch up", async || {
            self.replica(group, node)
                .await
                .is_some_and(|replica| replica.standing == Standing::Sound)
        })
        .await;
    }

    /// A shard commits from memory for a while without any majority, so a sale does not show this.
    pub async fn until_it_logs(&self, group: &Group, node: NodeId) {
        let applied = async || Some(self.replica(group, node).await?.applied_index);
        let before = eventually("a status", &applied).await;
        until("a replica to apply an entry", async || applied().await > Some(before)).await;
    }

    /// A log that falls quiet gets one more frame a little later, which says who has its last entry.
    pub async fn until_sealed(&self, group: &Group) {
        let is_sealed =
            |it: &ReplicaStatus| it.storage.marks.iter().all(|&mark| mark == it.last_index);
        until("the logs to be sealed", async || {
            self.replicas(group).await.iter().all(|it| it.as_ref().is_some_and(is_sealed))
        })
        .await;
    }

    /// For a quiet cluster with every node up. It waits for the shards to log what they have.
    pub async fn assert_replicas_equal(&self) {
        let keeps_nothing =
            |replica: &ReplicaStatus| matches!(&replica.work, Work::Decision(it) if it.kept == 0);
        for group in self.topology().decision_groups() {
            until("the feeds to empty", async || {
                self.replicas(group).await.iter().all(|it| it.as_ref().is_some_and(keeps_nothing))
            })
            .await;
        }
        for group in self.topology().groups() {
            let digests = eventually("replicas to reach the same index", async || {
                let digest = async |node| self.client.node(node).digest(group.id).await.ok();
                let digests = join_all(group.members.map(digest)).await;
                let digests: Vec<_> = digests.into_iter().collect::<Option<_>>()?;
                digests
                    .iter()
                    .all(|d| d.applied_index == digests[0].applied_index)
                    .then_some(digests)
            })
            .await;
            assert!(digests.iter().all(|d| *d == digests[0]), "{}: {digests:?}", group.name);
        }
    }

    pub async fn commit(&self, ops: Vec<Op>) -> Timestamp {
        committed(self.client.commit(ops).await.unwrap())
    }

    /// Opens accounts, and pays these sums into them from `bank`, which this also opens.
    pub async fn open_accounts(&self, accounts: impl IntoIterator<Item = (String, i64)>) {
        self.commit(vec![payments().open("bank").overdraft().into()]).await;
        for accounts in Vec::from_iter(accounts).chunks(500) {
            let open = accounts.iter().map(|(account, _)| payments().open(account).into());
            let funded = accounts.iter().filter(|(_, sum)| *sum > 0);
            let fund =
                funded.map(|(account, sum)| payments().transfer("bank", account, *sum).into());
            self.commit(open.chain(fund).collect()).await;
        }
    }

    pub async fn get(&self, read: Read) -> Answer {
        self.client.read(vec![read]).await.unwrap().results.remove(0)
    }

    /// Any number of reads, all as of one instant.
    pub async fn read_all(&self, reads: impl IntoIterator<Item = Read>) -> Vec<Answer> {
        let snapshot = self.client.read(vec![payments().balance("bank")]).await.unwrap().snapshot;
        let mut answers = Vec::new();
        for reads in Vec::from_iter(reads).chunks(1000) {
            answers.extend(self.client.read_at(snapshot, reads.to_vec()).await.unwrap().results);
        }
        answers
    }
}

pub fn seats() -> Kv {
    Kv::new("seats")
}

pub fn payments() -> Ledger {
    Ledger::new("payments")
}

pub fn orders() -> Documents {
    Documents::new("orders")
}

pub fn stats(replica: &ReplicaStatus) -> &ShardStats {
    let Work::Shard(stats) = &replica.work else { panic!("not a shard: {replica:?}") };
    stats
}

#[track_caller]
pub fn committed(verdict: Verdict) -> Timestamp {
    let Verdict::Committed(timestamp) = verdict else { panic!("not committed: {verdict:?}") };
    timestamp
}

#[track_caller]
pub fn aborted(verdict: Verdict) -> Reason {
    let Verdict::Aborted { reason, .. } = verdict else { panic!("not aborted: {verdict:?}") };
    reason
}

/// A key's text, if it exists.
#[track_caller]
pub fn text(answer: &Answer) -> Option<&str> {
    match answer {
        Answer::Value(None) => None,
        Answer::Value(Some(found)) if let kv::Value::Text(text) = &found.value => Some(text),
        _ => panic!("not text: {answer:?}"),
    }
}

/// A counter or a balance.
#[track_caller]
pub fn number(answer: &Answer) -> i64 {
    match answer {
        Answer::Value(None) => 0,
        Answer::Value(Some(found)) if let kv::Value::Counter(count) = found.value => count,
        Answer::Balance(Some(balance)) => *balance,
        _ => panic!("not a number: {answer:?}"),
    }
}

pub fn exists(answer: &Answer) -> bool {
    !matches!(answer, Answer::Value(None) | Answer::Document(None) | Answer::Balance(None))
}

pub async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "waited in vain for {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    eventually(what, async || holds().await.then_some(())).await;
}

/// For a test that cannot run here. In CI, every test must.
pub fn skip(test: &str, why: &str) {
    assert!(std::env::var_os("LEDGERLINE_REQUIRE_TOOLS").is_none(), "{test} cannot run: {why}");
    eprintln!("SKIPPED {test}: {why}");
}
