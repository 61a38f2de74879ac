//! How wrong the coordinators' clocks were, and when. Only whoever runs the cluster can know.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use ledgerline_model::NodeId;

use crate::Time;

/// A reading counts for two seconds at the coordinators that have heard it, and is dropped within another.
const LINGERS: Time = Time::from_secs(3);

/// By default every clock is right. An error is in milliseconds, beside the clock of the [`Terms`](crate::Terms).
#[derive(Clone, Default)]
pub struct Clocks {
    /// Each holds until the next.
    errors: BTreeMap<NodeId, Vec<(Time, i64)>>,
    /// The coordinators whose clocks count, in each layout that there has been.
    pub voters: BTreeSet<Vec<NodeId>>,
}

impl Clocks {
    /// To be called whenever a node reads its clock.
    pub fn note(&mut self, node: NodeId, at: Time, error_ms: i64) {
        let errors = self.errors.entry(node).or_default();
        if errors.last().is_none_or(|last| last.1 != error_ms) {
            errors.push((at, error_ms));
        }
    }

    /// The furthest that a majority were ahead together, at any moment of that time. It may be negative.
    pub fn ahead_ms(&self, during: RangeInclusive<Time>) -> i64 {
        self.furthest(during, 1)
    }

    /// Likewise.
    pub fn behind_ms(&self, during: RangeInclusive<Time>) -> i64 {
        self.furthest(during, -1)
    }

    /// The latest date that a majority showed together at some moment of that time, given the true one.
    pub fn reached_ms(&self, during: RangeInclusive<Time>, date_ms: impl Fn(Time) -> i64) -> i64 {
        let changes = self.errors.values().flatten().flat_map(|it| [it.0, it.0 + LINGERS]);
        let mut starts = BTreeSet::from_iter(changes.filter(|at| during.contains(at)));
        starts.insert(*during.start());
        let ends = starts.iter().skip(1).chain([during.end()]);
        let spans = starts.iter().zip(ends);
        spans.map(|(&at, &end)| date_ms(end) + self.ahead_ms(at..=at)).fold(i64::MIN, i64::max)
    }

    /// The furthest that any one clock had been ahead by then.
    pub fn most_ahead_ms(&self, by: Time) -> i64 {
        let voters = self.voters.iter().flatten();
        voters.flat_map(|&node| self.errors_of(node, Time::ZERO..=by)).max().unwrap_or(0)
    }

    fn furthest(&self, during: RangeInclusive<Time>, sign: i64) -> i64 {
        let changes =
            self.errors.values().flatten().map(|it| it.0).filter(|at| during.contains(at));
        let of_a_majority = |voters: &Vec<NodeId>, at: Time| {
            let lately = |node| self.errors_of(node, at.saturating_sub(LINGERS)..=at);
            let worst = |&node| lately(node).map(|it| it * sign).max().unwrap_or(0);
            let mut errors = Vec::from_iter(voters.iter().map(worst));
            errors.sort_unstable();
            // Exactly half excuse nothing, but nor do they make the true date a wrong one.
            errors[(errors.len() - 1) / 2].max(errors[errors.len() / 2].min(0))
        };
        let moments = changes.chain([*during.start()]);
        let all = moments.flat_map(|at| self.voters.iter().map(move |it| of_a_majority(it, at)));
        all.max().unwrap_or(0)
    }

    fn errors_of(&self, node: NodeId, during: RangeInclusive<Time>) -> impl Iterator<Item = i64> {
        let errors = self.errors.get(&node).map_or(&[][..], Vec::as_slice);
        let [first, end] =
            [during.start(), during.end()].map(|at| errors.partition_point(|it| it.0 <= *at));
        errors[first.saturating_sub(1)..end].iter().map(|it| it.1)
    }
}
