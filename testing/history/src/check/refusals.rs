//! "Taken" is never said of a seat that was free: the reason for an abort was true of committed
//! data at some instant between the first request and the first answer. An operation is blamed only
//! for an instant at which all the reads were good, unless the transaction has put its conditions
//! first. A conflict needs an instant at which one of them would have answered differently.
//!
//! A failed operation has a place in the one order, like a read. Whatever begins after it was heard
//! of comes no earlier.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use ledgerline_model::{Basis, Outcome, Reason, Timestamp, Transaction, claim::Claim};
use ledgerline_protocol::probe;

use super::model::Model;
use super::order::Order;
use super::outcomes::Fates;
use super::rejections::Snapshots;
use super::{claims, form, sizes};
use crate::History;
use crate::history::Stamp;

pub fn check(
    history: &History,
    fates: &Fates,
    order: &Order,
    model: &Model,
    snapshots: &Snapshots,
) -> Result<()> {
    let (mut by_start, mut seen) = (Vec::from_iter(fates), Seen::default());
    by_start.sort_by_key(|(_, fate)| fate.first_sent);
    for (id, fate) in by_start {
        let (Some(Outcome::Aborted { reason, op }), Some(heard)) = (fate.outcome, fate.first_heard)
        else {
            continue;
        };
        let states = || order.states_between(fate.first_sent, heard);
        let contents = history.contents.get(id).map_or(&[][..], Vec::as_slice);
        let mut sent = contents.iter().filter(|it| form::of_transaction(&model.limits, it).is_ok());
        let is_true = match reason {
            Reason::Cancelled => true,
            Reason::Busy | Reason::Unavailable | Reason::DiskFull => sent.next().is_some(),
            Reason::Conflict => sent.filter_map(|it| it.basis.as_ref()).any(|basis| {
                snapshots.may_have_expired(basis.snapshot, heard.at)
                    || states().any(|state| !is_good(model, basis, state))
            }),
            Reason::TooLarge => {
                sent.any(|it| states().any(|state| may_be_too_large(model, it, state)))
            }
            _ => {
                let least = seen.before(fate.first_sent);
                let place_of = |transaction: &Transaction| {
                    let basis = transaction.basis.as_ref().filter(|it| !it.conditions_first);
                    let failure = (op?, reason);
                    states().map(|state| state.max(least)).find(|&state| {
                        model.failures(transaction, state).contains(&failure)
                            && basis.is_none_or(|basis| is_good(model, basis, state))
                    })
                };
                sent.filter_map(place_of).min().map(|state| seen.note(heard, state)).is_some()
            }
        };
        if !is_true {
            let (states, least) = (Vec::from_iter(states()), seen.before(fate.first_sent));
            bail!(
                "{reason} (operation {op:?}) was true in none of {states:?} from {least} on: {contents:?}"
            );
        }
    }
    for call in &history.calls {
        if let Some((_, _, response)) = call.as_read().filter(|(it, ..)| it.snapshot.is_none()) {
            let least = seen.before(call.sent);
            ensure!(least <= response.snapshot, "a refusal had seen {least} before {call:?}");
        }
    }
    Ok(())
}

/// The latest state that a refusal must have seen, at each time that this rose.
#[derive(Default)]
struct Seen(BTreeMap<Stamp, Timestamp>);

impl Seen {
    fn before(&self, stamp: Stamp) -> Timestamp {
        self.0.range(..stamp).next_back().map_or(Timestamp(0), |(_, state)| *state)
    }

    fn note(&mut self, heard: Stamp, state: Timestamp) {
        if state > self.before(heard) {
            self.0.extract_if(heard.., |_, later| *later <= state).for_each(drop);
            self.0.insert(heard, state);
        }
    }
}

fn may_be_too_large(model: &Model, transaction: &Transaction, state: Timestamp) -> bool {
    let (basis, limits) = (transaction.basis.as_ref(), &model.limits);
    let cost = sizes::cost_of_operations(model, transaction, state);
    if basis.is_some_and(|it| sizes::may_examine_too_much(model, &it.reads, it.snapshot)) {
        probe!("limit: a transaction's reads examine too much");
    } else if basis.is_some_and(|it| sizes::fills_an_answer(model, &it.reads, it.snapshot)) {
        return true;
    } else if cost.examined > limits.examined_bytes {
        probe!("limit: a transaction's operations examine too much");
    } else if cost.written > limits.effects_bytes {
        probe!("limit: a transaction writes too much");
    } else {
        let examined = |claim: &Claim| model.partition_bytes(&claim.partition, state);
        return claims::claim_of(transaction).map(examined) > Some(limits.examined_bytes);
    }
    true
}

fn is_good(model: &Model, basis: &Basis, state: Timestamp) -> bool {
    basis.reads.iter().all(|read| {
        let answer_at = |at| model.read(&read.query, at).answer;
        answer_at(basis.snapshot) == answer_at(state.max(basis.snapshot))
    })
}
