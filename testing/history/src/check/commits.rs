//! Commits are serializable: run one at a time in timestamp order, each finds its conditions true,
//! its bounds kept, and everything that it had read unchanged.

use anyhow::{Result, ensure};
use ledgerline_protocol::probe;

use super::model::{Ending, Model};
use super::order::{Commit, Order};
use super::{form, sizes};
use crate::Terms;

pub fn check(terms: &Terms, order: &Order) -> Result<Model> {
    let mut model = Model::new(terms.limits);
    for Commit { timestamp, transaction, added_ops, .. } in &order.commits {
        let id = transaction.id;
        let form = form::of_transaction(&terms.limits, transaction);
        ensure!(form.is_ok(), "committed in spite of {form:?}: {transaction:?}");
        if let Some(basis) = &transaction.basis {
            ensure!(basis.snapshot < *timestamp, "{id} committed before its own snapshot");
            let seen =
                Vec::from_iter(basis.reads.iter().map(|it| model.read(&it.query, basis.snapshot)));
            let is_too_large = sizes::must_examine_too_much(&model, &basis.reads, &seen);
            ensure!(!is_too_large, "{id} committed, though its reads are over the limit");
            for (read, then) in basis.reads.iter().zip(seen) {
                let now = model.read(&read.query, *timestamp);
                ensure!(
                    then.answer == now.answer,
                    "{id} committed at {timestamp}, but {read:?} went from {then:?} to {now:?}"
                );
                if then.ending == Ending::AtBytes {
                    probe!("limit: a commit rests on a page that ends at its bytes");
                }
            }
        }
        let failures = model.commit(transaction, *added_ops, *timestamp);
        ensure!(failures.is_empty(), "at {timestamp}, {failures:?} in {transaction:?}");
    }
    Ok(model)
}
