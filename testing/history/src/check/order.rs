//! Timestamps respect real time: whatever begins after a timestamp was heard comes after it.

use anyhow::{Result, ensure};
use ledgerline_model::{Outcome, Timestamp, Transaction};

use super::firings::Firing;
use super::outcomes::Fates;
use crate::history::{History, Stamp};

pub struct Order<'a> {
    /// In order of timestamp.
    pub commits: Vec<Commit<'a>>,
    /// The latest timestamp that anyone had heard, at each time that one was heard.
    frontier: Vec<(Stamp, Timestamp)>,
}

pub struct Commit<'a> {
    pub timestamp: Timestamp,
    /// It is bound, if it had a claim.
    pub transaction: &'a Transaction,
    /// The operations that it has gained by that.
    pub added_ops: u16,
    pub first_sent: Stamp,
}

impl Order<'_> {
    pub fn heard_before(&self, stamp: Stamp) -> Timestamp {
        let count = self.frontier.partition_point(|(heard, _)| *heard < stamp);
        self.frontier[..count].last().map_or(Timestamp(0), |(_, timestamp)| *timestamp)
    }

    /// When anybody first heard this timestamp or a later one.
    pub fn first_heard(&self, timestamp: Timestamp) -> Option<Stamp> {
        self.frontier.get(self.frontier.partition_point(|it| it.1 < timestamp)).map(|it| it.0)
    }

    /// Every state that the data may have been in at some instant from `start` to `end`.
    pub fn states_between(&self, start: Stamp, end: Stamp) -> impl Iterator<Item = Timestamp> {
        let first = self.heard_before(start);
        let later = &self.commits[self.commits.partition_point(|it| it.timestamp <= first)..];
        let begun = later.iter().take_while(move |commit| commit.first_sent < end);
        std::iter::once(first).chain(begun.map(|commit| commit.timestamp))
    }
}

pub fn check<'a>(
    history: &'a History,
    fates: &'a Fates,
    firings: &'a [Firing],
) -> Result<Order<'a>> {
    let (mut commits, mut frontier) = (Vec::new(), Vec::new());
    for (id, fate) in fates {
        let Some(Outcome::Committed(timestamp)) = fate.outcome else { continue };
        let (transaction, first_sent) = (fate.committed(*id, history), fate.first_sent);
        let added_ops = fate.claimed.len().saturating_sub(1) as u16;
        commits.push(Commit { timestamp, transaction, added_ops, first_sent });
        frontier.extend(fate.first_heard.map(|heard| (heard, timestamp)));
    }
    for &Firing { timestamp, ref transaction, set: first_sent, .. } in firings {
        commits.push(Commit { timestamp, transaction, added_ops: 0, first_sent });
    }
    let fresh_reads = history.calls.iter().filter_map(|call| {
        let (request, heard, response) = call.as_read()?;
        request.snapshot.is_none().then_some((call, heard, response.snapshot))
    });
    frontier.extend(fresh_reads.clone().map(|(_, heard, snapshot)| (heard, snapshot)));
    frontier.sort();
    for at in 1..frontier.len() {
        frontier[at].1 = frontier[at].1.max(frontier[at - 1].1);
    }
    commits.sort_by_key(|commit| commit.timestamp);
    let order = Order { commits, frontier };

    for [a, b] in order.commits.array_windows() {
        let (first, second) = (a.transaction.id, b.transaction.id);
        ensure!(a.timestamp < b.timestamp, "{first} and {second} share {}", a.timestamp);
    }
    for Commit { timestamp, transaction, first_sent, .. } in &order.commits {
        let (id, heard) = (transaction.id, order.heard_before(*first_sent));
        ensure!(heard < *timestamp, "{id} began after {heard} was heard, yet got {timestamp}");
    }
    for (call, _, snapshot) in fresh_reads {
        let heard = order.heard_before(call.sent);
        ensure!(heard <= snapshot, "{heard} had been heard before this read began: {call:?}");
    }
    Ok(order)
}
