//! Reads that may find nothing only because they ask the wrong thing.
//!
//! An account may be misspelt, and a filter may be a [`Lookalike`]. Only the data can tell, so after an empty last
//! page this makes further reads of the same partition, which the caller may read. Those are ordinary reads, and
//! shards of any build answer them.

use ledgerline_model::json::Lookalike;
use ledgerline_model::{
    Answer, Invalid, Page, Query, Read, ReadRequest, ReadResponse, Scan, StoreKind, Text,
    Timestamp, ledger,
};
use ledgerline_protocol::{ReadPlan, Request, Response, Unavailable};
use tokio::time::Instant;

use crate::Api;

/// A filter is given the benefit of the doubt in a partition with more pages.
const MOST_PAGES: usize = 64;
/// The first page is short, since documents that really are like the filter are usually all so.
const FIRST_ITEMS: u32 = 32;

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
        let balances = Vec::from_iter(balances.cloned());
        let reads = reads.into_iter().enumerate().filter(|(_, it)| is_doubtful(it));
        Self(reads.filter(|(_, it)| !balances.contains(&balance_of(it))).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn balance_of(Read { store, query }: &Read) -> Read {
    let account = query.partition().into();
    Read { store: store.clone(), query: Query::Ledger(ledger::Query::Balance { account }) }
}

fn is_all_empty<T>(page: &Page<T>) -> bool {
    page.items.is_empty() && page.next.is_none()
}

fn rejection(index: usize, field: &str, problem: impl Into<String>) -> Response {
    Response::Rejected(Invalid::new(field, problem).within("reads", index).into())
}

impl Api {
    /// Fails with the response that the caller should get instead.
    pub(crate) async fn settle(
        &self,
        Doubts(reads): Doubts,
        response: &ReadResponse,
        deadline: Instant,
    ) -> Result<(), Response> {
        let mut histories = Vec::new();
        for (index, read) in reads {
            match response.results.get(index) {
                Some(Answer::Entries(page)) if is_all_empty(page) => histories.push((index, read)),
                Some(Answer::Documents(page)) if is_all_empty(page) => {
                    if let Some(problem) =
                        self.filters_problem(read, response.snapshot, deadline).await?
                    {
                        return Err(rejection(index, "where", problem));
                    }
                }
                _ => {}
            }
        }
        if histories.is_empty() { Ok(()) } else { self.check_accounts(histories, deadline).await }
    }

    /// It goes by the present, since an account that was opened after the snapshot is no mistake.
    async fn check_accounts(
        &self,
        histories: Vec<(usize, Read)>,
        deadline: Instant,
    ) -> Result<(), Response> {
        let reads = histories.iter().map(|(_, it)| balance_of(it)).collect();
        let present = self.read_on(ReadRequest { snapshot: None, reads }, deadline).await?;
        for ((index, read), balance) in histories.iter().zip(present.results) {
            let after = read.query.as_scan().and_then(|it| it.after?.get(..16)?.parse().ok());
            if balance == Answer::Balance(None) {
                let problem = format!("{:?} has never been opened", read.query.partition());
                return Err(rejection(*index, "account", problem));
            } else if after.is_some_and(|it: Timestamp| it > present.snapshot) {
                let problem =
                    "is a timestamp that has not been issued. For a date, ask /v1/timestamps";
                return Err(rejection(*index, "after", problem));
            }
        }
        Ok(())
    }

    /// It goes by the whole partition, since the documents that matched may have been on earlier pages.
    async fn filters_problem(
        &self,
        Read { store, query }: Read,
        snapshot: Timestamp,
        deadline: Instant,
    ) -> Result<Option<String>, Response> {
        let Some(filter) = query.as_scan().and_then(|it| it.filter.cloned()) else {
            return Ok(None);
        };
        let parse = move || Lookalike::new(filter.as_str());
        let mut doubt = self.encode_by(deadline, usize::MAX, parse).await?;
        let mut scan =
            Scan::new(StoreKind::Documents, Text::from(query.partition()), None, FIRST_ITEMS);
        for _ in 0..MOST_PAGES {
            let Some(filter) = doubt else { break };
            let reads = vec![Read { store: store.clone(), query: scan.clone().into() }];
            let request = ReadRequest { snapshot: Some(snapshot), reads };
            let Some(Answer::Documents(Page { items, next })) =
                self.read_on(request, deadline).await?.results.pop()
            else {
                return Err(Response::Unavailable(Unavailable::TimedOut));
            };
            let weigh = move || filter.weigh(items.iter().map(|it| it.body.as_str()));
            doubt = self.encode_by(deadline, usize::MAX, weigh).await?;
            if next.is_none() {
                return Ok(doubt.and_then(|it| it.problem()));
            }
            (scan.after, scan.limit) = (next, self.topology().limits().page_items);
        }
        Ok(None)
    }

    async fn read_on(
        &self,
        request: ReadRequest,
        deadline: Instant,
    ) -> Result<ReadResponse, Response> {
        let plan = ReadPlan::new(&self.topology(), &request);
        let plan = plan.map_err(|_| Response::Unavailable(Unavailable::Stalled))?;
        let delivery = self.node.exchange(Request::Read(plan), deadline - Instant::now()).await;
        let (bytes, _charge) = (delivery.bytes(), delivery.charge);
        match self.encode_by(deadline, bytes, move || delivery.response.decoded()).await? {
            Response::Read(response) => Ok(response),
            other => Err(other),
        }
    }
}
