//! A steady sale of checkouts with four branches each, as one of two leaders has it at the peak.

use ledgerline_model::{Action, AppId, Op, Outcome, Transaction, TxnId, kv};
use ledgerline_protocol::{CommitPlan, Request, Response};

use super::rig::{Cost, LEADER, Rig, WIDE};

const SHARDS: usize = 48;
const PER_MILLISECOND: usize = 44;
const WARM_UP_MS: usize = 200;

/// The leader's cost, with the encoding of its messages, and the number of checkouts that it is the cost of.
pub fn play(millis: usize) -> (Cost, usize) {
    let mut rig = Rig::wired(SHARDS);
    sell(&mut rig, WARM_UP_MS);
    rig.take_cost(LEADER);
    let sold = sell(&mut rig, millis);
    (rig.take_cost(LEADER), sold)
}

fn sell(rig: &mut Rig, millis: usize) -> usize {
    let mut sold = 0;
    for number in 0..millis * PER_MILLISECOND {
        let plan = CommitPlan::new(&rig.topology, AppId(0), &checkout(number, rig.unix_ms()));
        rig.request(Request::Commit(plan.expect("it is a valid transaction")));
        if (number + 1) % PER_MILLISECOND == 0 {
            rig.run(1);
            let is_commit = |it: &Response| matches!(it, Response::Decided(Outcome::Committed(_)));
            assert!(rig.responses.iter().all(is_commit));
            sold += rig.responses.drain(..).count();
        }
    }
    sold
}

/// Its branches have the sizes of the seats, a payment's two legs, and the order.
fn checkout(number: usize, unix_ms: u64) -> Transaction {
    let put = |(branch, bytes): (usize, usize)| {
        let partition = format!("{branch}-{number}").into();
        let change = kv::Change::Put(format!("{number:0bytes$}").into());
        let put = kv::Op { partition, key: "key".into(), change, condition: None };
        Op { store: WIDE.into(), action: Action::Kv(put) }
    };
    let ops = [100, 30, 30, 640].into_iter().enumerate().map(put).collect();
    Transaction { id: TxnId::from_parts(unix_ms, number as u128), ops, basis: None }
}
