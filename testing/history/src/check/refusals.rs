//! "Taken" is never said of a seat that was free: the reason for an abort was true of committed
//! data at some instant between the first request and the first answer. A transaction whose
//! reads were stale all that time gets a conflict, whatever else is wrong with it, unless it is
//! really too large or has put its conditions first.

use anyhow::{Result, ensure};
use ledgerline_model::{Outcome, Read, Reason, Timestamp, Transaction};
use ledgerline_protocol::probe;

use super::model::Model;
use super::order::Order;
use super::outcomes::Fates;
use super::rejections::Snapshots;
use super::{form, sizes};
use crate::History;

pub fn check(
    history: &History,
    fates: &Fates,
    order: &Order,
    model: &Model,
    snapshots: &Snapshots,
) -> Result<()> {
    for (id, fate) in fates {
        let (Some(Outcome::Aborted { reason, op }), Some(heard)) = (fate.outcome, fate.first_heard)
        else {
            continue;
        };
        let states = || order.states_between(fate.first_sent, heard);
        let is_true_of = |transaction: &Transaction| match reason {
            Reason::Busy | Reason::Unavailable | Reason::Cancelled | Reason::DiskFull => true,
            Reason::Conflict => transaction.basis.as_ref().is_some_and(|basis| {
                let last = states().last().expect("there is always a first state");
                snapshots.may_have_expired(basis.snapshot, heard.at)
                    || basis
                        .reads
                        .iter()
                        .any(|read| model.was_written(&read.query, basis.snapshot, last))
            }),
            Reason::TooLarge => states().any(|state| may_be_too_large(model, transaction, state)),
            _ => op.is_some_and(|op| {
                states().any(|state| model.failures(transaction, state).contains(&(op, reason)))
                    && transaction.basis.iter().filter(|it| !it.conditions_first).all(|basis| {
                        basis.reads.iter().all(|read| {
                            states().any(|state| is_good(model, read, basis.snapshot, state))
                        })
                    })
            }),
        };
        let is_well_formed = |it: &&Transaction| form::of_transaction(&model.limits, it).is_ok();
        let contents = history.contents.get(id).map_or(&[][..], Vec::as_slice);
        ensure!(
            reason == Reason::Cancelled || contents.iter().filter(is_well_formed).any(is_true_of),
            "{reason} (operation {op:?}) was true in none of the states {:?}: {contents:?}",
            states().collect::<Vec<_>>()
        );
    }
    Ok(())
}

fn may_be_too_large(model: &Model, transaction: &Transaction, state: Timestamp) -> bool {
    let (basis, limits) = (transaction.basis.as_ref(), &model.limits);
    let cost = sizes::cost_of_operations(model, transaction, state);
    if basis.is_some_and(|it| sizes::may_examine_too_much(model, &it.reads, it.snapshot)) {
        probe!("limit: a transaction's reads examine too much");
    } else if cost.examined > limits.examined_bytes {
        probe!("limit: a transaction's operations examine too much");
    } else if cost.written > limits.effects_bytes {
        probe!("limit: a transaction writes too much");
    } else {
        return false;
    }
    true
}

fn is_good(model: &Model, read: &Read, snapshot: Timestamp, state: Timestamp) -> bool {
    let [then, now] = [snapshot, state.max(snapshot)].map(|at| model.read(&read.query, at));
    then.answer == now.answer
}
