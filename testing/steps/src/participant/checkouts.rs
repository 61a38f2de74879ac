//! The four kinds of branch that a checkout has, each on a shard of its own store type.

use std::ops::Range;

use ledgerline_model::{Action, Condition, Json, StoreKind, Text, doc, kv, ledger};
use ledgerline_protocol::Step;

use super::rig::{Cost, Rig};

pub struct Part {
    pub name: &'static str,
    kind: StoreKind,
    steps: fn(usize) -> Vec<Step>,
}

pub const PARTS: [Part; 4] = [
    Part { name: "seats", kind: StoreKind::Kv, steps: three_seats },
    Part { name: "debit", kind: StoreKind::Ledger, steps: |n| payment(n, 0) },
    Part { name: "credit", kind: StoreKind::Ledger, steps: |n| payment(n, 1) },
    Part { name: "order", kind: StoreKind::Documents, steps: order },
];

pub const BRANCHES: usize = 64_000;
pub(super) const BUYERS: usize = 8_000;
const BLOCKS: usize = 2_000;
/// A turn has this many prepare requests, after the finishes of as many.
const WAVE: usize = 32;
const PAYEE: &str = "organizer";

impl Part {
    /// What it costs the leader to vote for [`BRANCHES`] of them, commit them and log them.
    pub fn play(&self) -> Cost {
        let mut rig = Rig::of(self.kind);
        if self.kind == StoreKind::Ledger {
            commit_in_waves(&mut rig, 0..BUYERS + 1, open_account);
        }
        rig.cost = Cost::default();
        commit_in_waves(&mut rig, 0..BRANCHES, self.steps);
        rig.cost
    }
}

/// The rig panics if it is to commit a branch that was not voted for.
pub(super) fn commit_in_waves(rig: &mut Rig, numbers: Range<usize>, steps: fn(usize) -> Vec<Step>) {
    for wave in Vec::from_iter(numbers).chunks(WAVE) {
        let branches = Vec::from_iter(wave.iter().map(|&n| rig.prepare_steps(steps(n), None)));
        rig.run(1);
        branches.into_iter().for_each(|branch| rig.commit(branch));
    }
    rig.run(1);
}

fn three_seats(n: usize) -> Vec<Step> {
    let seat = |op| {
        let partition = format!("gala/block-{}", n % BLOCKS).into();
        let key = format!("seat-{}", (n / BLOCKS * 3 + usize::from(op)) * 37 % 100).into();
        let (change, condition) = (kv::Change::Put(order_id(n)), Some(Condition::Absent));
        Step { op, leg: 0, action: Action::Kv(kv::Op { partition, key, change, condition }) }
    };
    (0..3).map(seat).collect()
}

pub(super) fn open_account(n: usize) -> Vec<Step> {
    let account = if n == BUYERS { PAYEE.into() } else { buyer(n) };
    only(0, Action::Ledger(ledger::Op::Open { account, overdraft: n < BUYERS }))
}

pub(super) fn payment(n: usize, leg: u8) -> Vec<Step> {
    let (from, to, amount) = (buyer(n), PAYEE.into(), 1_000 + n as i64 % 9_000);
    only(leg, Action::Ledger(ledger::Op::Transfer { from, to, amount, memo: None }))
}

fn order(n: usize) -> Vec<Step> {
    let lines = String::from_iter((0..18).map(|line| order_id(n + line % 6).to_string()));
    let change = doc::Change::Put(Json(format!(r#"{{"lines":"{lines}"}}"#)));
    let (partition, key, condition) = (buyer(n), order_id(n), Some(Condition::Absent));
    only(0, Action::Doc(doc::Op { partition, key, change, condition }))
}

pub(super) fn only(leg: u8, action: Action) -> Vec<Step> {
    vec![Step { op: 0, leg, action }]
}

fn buyer(n: usize) -> Text {
    format!("buyer-{}", n % BUYERS).into()
}

pub(super) fn order_id(n: usize) -> Text {
    format!("{:036x}", (n as u128).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)).into()
}
