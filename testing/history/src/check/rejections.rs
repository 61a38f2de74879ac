//! Nothing is rejected without cause. Above all, a clock that jumps expires nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_model::{Invalid, Outcome, Query, ReadRequest, Rejection, Timestamp};
use ledgerline_protocol::{Response, probe};

use super::form::{self, Flaw};
use super::model::Model;
use super::order::Order;
use super::outcomes::Fates;
use super::sizes;
use crate::history::{Ask, Call, History, Stamp};
use crate::{Terms, Time};

/// How old each snapshot is.
pub struct Snapshots {
    /// When the read or commit that was given it began, and when it ended.
    taken: BTreeMap<Timestamp, (Time, Stamp)>,
    kept: Duration,
}

impl Snapshots {
    pub fn new(terms: &Terms, history: &History, fates: &Fates) -> Self {
        let commits = fates.values().filter_map(|fate| {
            let Outcome::Committed(timestamp) = fate.outcome? else { return None };
            Some((timestamp, (fate.first_sent.at, fate.first_heard?)))
        });
        let reads = history.calls.iter().filter_map(|call| {
            let (request, heard, response) = call.as_read()?;
            request.snapshot.is_none().then_some((response.snapshot, (call.sent.at, heard)))
        });
        let kept = Duration::from_secs(terms.retention.versions_s);
        Self { taken: commits.chain(reads).collect(), kept }
    }

    /// Nothing is promised of one that a client made up.
    pub fn may_have_expired(&self, snapshot: Timestamp, by: Time) -> bool {
        self.taken.get(&snapshot).is_none_or(|(taken, _)| *taken + self.kept <= by)
    }

    /// One that a client made up may well be issued later.
    fn was_issued(&self, snapshot: Timestamp, by: Stamp) -> bool {
        self.taken.get(&snapshot).is_some_and(|(_, heard)| *heard < by)
    }
}

pub fn check(
    terms: &Terms,
    history: &History,
    order: &Order,
    model: &Model,
    snapshots: &Snapshots,
) -> Result<()> {
    for call in &history.calls {
        let Some((heard, Response::Rejected(rejection))) = &call.answer else { continue };
        let id = call.ask.id();
        let snapshot = match &call.ask {
            Ask::Read(request) => request.snapshot,
            Ask::Commit { id, content } => {
                history.contents[id][*content].basis.as_ref().map(|basis| basis.snapshot)
            }
            Ask::Lookup(_) | Ask::Resolve(_) => None,
        };
        let has_a_claim = matches!(&call.ask, Ask::Commit { id, content }
            if super::claims::claim_of(&history.contents[id][*content]).is_some());
        let has_cause = match rejection {
            Rejection::Unauthenticated | Rejection::Forbidden(_) => false,
            Rejection::IdReused => id.is_some_and(|id| history.contents[&id].len() > 1),
            Rejection::IdExpired => id.is_some_and(|id| {
                let latest_unix_ms = terms.fastest_start_unix_ms + heard.at.as_millis() as u64;
                id.unix_ms() + terms.retention.outcomes_s * 1000 <= latest_unix_ms
            }),
            Rejection::CursorExpired => anyhow::bail!("no call here has a cursor"),
            Rejection::SnapshotExpired => {
                snapshot.is_some_and(|it| snapshots.may_have_expired(it, heard.at))
            }
            // If most coordinators' clocks have jumped back, any id is from the future.
            Rejection::Invalid(invalid) if invalid.field == "id" => id.is_some(),
            Rejection::Invalid(invalid) if invalid.field == "ops[0].op" && has_a_claim => {
                history.may_refuse_claims(call)
            }
            Rejection::Invalid(invalid) if invalid.field == "snapshot" && !has_a_claim => {
                snapshot.is_some_and(|it| !snapshots.was_issued(it, call.sent))
            }
            Rejection::Invalid(invalid) => match &call.ask {
                Ask::Commit { id, content } => {
                    let transaction = &history.contents[id][*content];
                    let form = form::of_transaction(&terms.limits, transaction);
                    is_malformed(terms, invalid, form, &(&transaction.ops, &transaction.basis))
                }
                Ask::Read(request) => {
                    let form = form::of_reads(&terms.limits, &request.reads);
                    let states = order.states_between(call.sent, *heard);
                    form.is_ok() && invalid.too_large && asks_too_much(model, request, states)
                        || is_malformed(terms, invalid, form, &request.reads)
                        || is_too_early(history, snapshots, (request, call), invalid)
                }
                Ask::Lookup(_) | Ask::Resolve(_) => false,
            },
        };
        ensure!(has_cause, "rejected without cause: {call:?}");
    }
    Ok(())
}

/// Whether the read that is blamed needs a later cluster version, or a later snapshot.
fn is_too_early(
    history: &History,
    snapshots: &Snapshots,
    (request, call): (&ReadRequest, &Call),
    told: &Invalid,
) -> bool {
    let is_unknown = history.may_refuse_claims(call);
    request.reads.iter().enumerate().any(|(index, read)| match &read.query {
        Query::PastBalance(it) if told.field == format!("reads[{index}].before") => {
            let is_unissued = || !snapshots.was_issued(it.before, call.sent);
            is_unknown || request.snapshot.map_or_else(is_unissued, |at| at < it.before)
        }
        Query::Timers(_) => is_unknown && told.field == format!("reads[{index}].op"),
        _ => false,
    })
}

fn is_malformed(
    terms: &Terms,
    told: &Invalid,
    form: form::Form,
    request: &impl serde::Serialize,
) -> bool {
    match form {
        Err(Flaw::ManyOperations) => probe!("limit: a transaction has too many operations"),
        Err(Flaw::ManyReads) => probe!("limit: a request has too many reads"),
        Err(Flaw::LongName) => probe!("limit: a name is too long"),
        Err(Flaw::LongValue) => probe!("limit: a value is too long"),
        Err(Flaw::LongDocument) => probe!("limit: a document is too long"),
        Err(Flaw::DeepDocument) => probe!("limit: a document is nested too deeply"),
        Err(Flaw::LongMemo) => probe!("limit: a memo is too long"),
        Err(Flaw::PageItems) => probe!("limit: a read asks for too many items"),
        Err(Flaw::NotADocument) => probe!("text is rejected as not a document"),
        Err(Flaw::Nonsense) => {}
        Ok(()) if told.too_large && form::may_be_too_long(&terms.limits, request) => {
            probe!("limit: a request is too long");
        }
        Ok(()) => return false,
    }
    true
}

/// A read that names no snapshot was given one of `states`.
fn asks_too_much(
    model: &Model,
    request: &ReadRequest,
    mut states: impl Iterator<Item = Timestamp>,
) -> bool {
    let is_too_much = |at| {
        if sizes::may_examine_too_much(model, &request.reads, at) {
            probe!("limit: a read examines too much");
        } else if sizes::may_return_too_much(model, &request.reads, at) {
            probe!("limit: a read returns too much");
        } else {
            return false;
        }
        true
    };
    request.snapshot.map_or_else(|| states.any(is_too_much), is_too_much)
}
