//! Commits are serializable: run one at a time in timestamp order, each finds its conditions true,
//! its bounds kept, and everything that it had read unchanged.

use anyhow::{Result, ensure};

use super::model::Model;
use super::order::{Commit, Order};

pub fn check(order: &Order) -> Result<Model> {
    let mut model = Model::default();
    for Commit { timestamp, transaction, .. } in &order.commits {
        let id = transaction.id;
        if let Some(basis) = &transaction.basis {
            ensure!(basis.snapshot < *timestamp, "{id} committed before its own snapshot");
            for read in &basis.reads {
                let then = model.answer(&read.query, basis.snapshot);
                let now = model.answer(&read.query, *timestamp);
                ensure!(
                    then.items() == now.items(),
                    "{id} committed at {timestamp}, but {read:?} went from {then:?} to {now:?}"
                );
            }
        }
        let failures = model.commit(transaction, *timestamp);
        ensure!(failures.is_empty(), "at {timestamp}, {failures:?} in {transaction:?}");
    }
    Ok(model)
}
