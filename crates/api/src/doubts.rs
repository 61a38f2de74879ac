//! Reads that may find nothing only because they ask the wrong thing.
//!
//! An account may be misspelt, and a filter may be a [`Lookalike`]. But a right program can send the same bytes, so
//! the empty page stands, and gets a warning. To find out, this makes further reads at the same snapshot. They look
//! only where the caller's have looked, and the answer goes without its warning if they fail.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_model::json::Lookalike;
use ledgerline_model::{
    Answer, Invalid, Query, Read, ReadRequest, ReadResponse, Scan, StoreKind, Text, Timestamp,
    ledger,
};
use ledgerline_protocol::{ReadPlan, Request, Response};
use tokio::time::{Instant, timeout_at};

use crate::Api;

/// The longest that an answer waits for its warnings. Nor does it wait for over half of the time that is left.
const PATIENCE: Duration = Duration::from_secs(1);

/// Those of a request's reads, each with its index.
#[derive(Default)]
pub(crate) struct Doubts(Vec<(usize, Read)>);

impl Doubts {
    pub fn about(ReadRequest { reads, .. }: ReadRequest) -> Self {
        let is_doubtful = |read: &Read| match read.query.as_scan() {
            Some(Scan { kind: StoreKind::Ledger, .. }) => true,
            scan => scan.and_then(|it| it.filter).is_some_and(|it| Lookalike::may_be(it.as_str())),
        };
        if !reads.iter().any(is_doubtful) {
            return Self::default();
        }
        // Whoever reads the balance too is told that the account does not exist.
        let balances = reads.iter().filter(|it| **it == balance_of(it));
        let balances = BTreeSet::from_iter(balances.map(account_of));
        let reads = reads.into_iter().enumerate().filter(|(_, it)| is_doubtful(it));
        Self(reads.filter(|(_, it)| !balances.contains(&account_of(it))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn account_of(Read { store, query }: &Read) -> (Text, Text) {
    (store.clone(), query.partition().into())
}

fn balance_of(Read { store, query }: &Read) -> Read {
    let account = query.partition().into();
    Read { store: store.clone(), query: Query::Ledger(ledger::Query::Balance { account }) }
}

fn warning(index: usize, field: &str, problem: impl Into<String>) -> String {
    Invalid::new(field, problem).within("reads", index).to_string()
}

/// Work on another thread goes on when nobody waits for it, unless it looks at the time.
fn until<I: IntoIterator>(deadline: Instant, items: I) -> impl Iterator<Item = I::Item> {
    items.into_iter().take_while(move |_| Instant::now() < deadline)
}

impl Api {
    pub(crate) async fn warnings(
        &self,
        Doubts(reads): Doubts,
        ReadResponse { snapshot, results, .. }: &ReadResponse,
        deadline: Instant,
    ) -> Vec<String> {
        let (mut histories, mut scans) = (Vec::new(), Vec::new());
        for (index, read) in reads {
            match results.get(index) {
                Some(Answer::Entries(page)) if page.items.is_empty() => {
                    histories.push((index, read));
                }
                Some(Answer::Documents(page)) if page.items.is_empty() => scans.push((index, read)),
                _ => {}
            }
        }
        let deadline = Instant::now() + PATIENCE.min((deadline - Instant::now()) / 2);
        let mut warnings = Vec::new();
        let look = async {
            if !histories.is_empty() {
                warnings.extend(self.about_accounts(histories, *snapshot, deadline).await?);
            }
            let (index, read, filter) = self.first_lookalike(scans, deadline).await?;
            let problem = self.filters_problem(read, filter, *snapshot, deadline).await?;
            warnings.push(warning(index, "where", problem));
            Some(())
        };
        _ = timeout_at(deadline, look).await;
        warnings
    }

    async fn about_accounts(
        &self,
        histories: Vec<(usize, Read)>,
        snapshot: Timestamp,
        deadline: Instant,
    ) -> Option<Vec<String>> {
        let reads = histories.iter().map(|(_, it)| balance_of(it)).collect();
        let balances = self.read_on(reads, snapshot, deadline).await?;
        let warnings = histories.iter().zip(balances).filter_map(|((index, read), balance)| {
            if balance == Answer::Balance(None) {
                let problem = format!("{:?} had not been opened", read.query.partition());
                return Some(warning(*index, "account", problem));
            }
            let after: Timestamp = read.query.as_scan()?.after?.get(..16)?.parse().ok()?;
            let problem = "is later than the snapshot. For a date, ask /v1/timestamps";
            (after > snapshot).then(|| warning(*index, "after", problem))
        });
        Some(warnings.collect())
    }

    /// One is enough, and so a request costs at most one more page.
    async fn first_lookalike(
        &self,
        scans: Vec<(usize, Read)>,
        deadline: Instant,
    ) -> Option<(usize, Read, Lookalike)> {
        fn filter_of(read: &Read) -> Option<&str> {
            Some(read.query.as_scan()?.filter?.as_str())
        }
        let bytes = scans.iter().filter_map(|(_, it)| filter_of(it)).map(str::len).sum();
        let find = move || {
            until(deadline, scans).find_map(|(index, read)| {
                let lookalike = Lookalike::new(filter_of(&read)?)?;
                Some((index, read, lookalike))
            })
        };
        self.encode_by(deadline, bytes, find).await.ok()?
    }

    /// It goes by the documents that the empty page has passed over.
    async fn filters_problem(
        &self,
        Read { store, query }: Read,
        filter: Lookalike,
        snapshot: Timestamp,
        deadline: Instant,
    ) -> Option<String> {
        let Scan { after, before, reverse, .. } = query.as_scan()?;
        let (partition, limit) =
            (Text::from(query.partition()), self.topology().limits().page_items);
        let unfiltered = Scan::new(StoreKind::Documents, partition, after.cloned(), limit);
        let query = Scan { before: before.cloned(), reverse, ..unfiltered }.into();
        let mut answers = self.read_on(vec![Read { store, query }], snapshot, deadline).await?;
        let Answer::Documents(page) = answers.pop()? else { return None };
        let weigh = move || {
            let weighed = filter.weigh(until(deadline, &page.items).map(|it| it.body.as_str()))?;
            weighed.problem().filter(|_| Instant::now() < deadline)
        };
        self.encode_by(deadline, usize::MAX, weigh).await.ok()?
    }

    async fn read_on(
        &self,
        reads: Vec<Read>,
        snapshot: Timestamp,
        deadline: Instant,
    ) -> Option<Vec<Answer>> {
        let request = ReadRequest { snapshot: Some(snapshot), reads };
        let plan = ReadPlan::new(&self.topology(), &request).ok()?;
        let delivery = self.node.exchange(Request::Read(plan), deadline - Instant::now()).await;
        let (bytes, _charge) = (delivery.bytes(), delivery.charge);
        match self.encode_by(deadline, bytes, move || delivery.response.decoded()).await {
            Ok(Response::Read(response)) => Some(response.results),
            _ => None,
        }
    }
}
