//! What binding a claim of four seats costs its decision leader's thread.
//!
//! Run it with `cargo bench -p ledgerline-steps --bench binding`. Each figure is the least of five runs.

use std::hint::black_box;
use std::time::Instant;

use ledgerline_model::claim::{Claim, ListIn};
use ledgerline_model::cluster::{ClusterFile, StoreEntry};
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::{
    Action, AppId, Json, Op, StoreKind, Topology, Transaction, doc, ledger, timer,
};
use ledgerline_protocol::CommitPlan;

/// The same as a node's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BINDINGS: u32 = 20_000;

fn topology() -> Topology {
    let three = |prefix: &str| Vec::from(["a", "b", "c"].map(|seat| format!("{prefix}{seat}")));
    let store = |(name, kind): (&str, _)| {
        let shards = (0..8).map(|it| three(&format!("{name}{it}"))).collect();
        StoreEntry { name: name.into(), kind, shards }
    };
    let kinds = [StoreKind::Kv, StoreKind::Ledger, StoreKind::Documents];
    let stores = ["seats", "payments", "orders"].into_iter().zip(kinds).map(store).collect();
    let file = ClusterFile::of_groups(three("c"), vec![three("c")], stores);
    Topology::new(ClusterFile { first_version: ClusterVersion::NEWEST, ..file }).expect("valid")
}

/// The first so many of a claim, a payment, an order of 640 bytes that lists the seats, and a timer that releases them.
fn checkout(ops: usize) -> Transaction {
    let [partition, from, value] = ["gala/A", "free/45", &"7".repeat(36)].map(Into::into);
    let list_in = (ops > 2).then(|| ListIn { op: 2, field: "seats".into() });
    let release_in = (ops > 3).then_some(3);
    let claim = Claim { partition, count: 4, from, value, list_in, release_in };
    let (from, to) = ("ann".into(), "gala".into());
    let payment = ledger::Op::Transfer { from, to, amount: 180, memo: None };
    let change = doc::Change::Put(Json(format!(r#"{{"lines":"{}"}}"#, "x".repeat(628))));
    let order = doc::Op { partition: "ann".into(), key: "1".into(), change, condition: None };
    let change = timer::Change::set(600_000, Vec::new());
    let timer = timer::Op { partition: "ann".into(), key: "1".into(), change };
    let all = [
        ("seats", Action::Claim(claim.into())),
        ("payments", Action::Ledger(payment)),
        ("orders", Action::Doc(order)),
        ("seats", Action::Timer(timer)),
    ];
    let op = |(store, action): (&str, _)| Op { store: store.into(), action };
    Transaction::new(all.into_iter().take(ops).map(op).collect())
}

fn main() {
    let topology = topology();
    for (name, ops) in ["claim", "and a payment", "and an order", "and a hold"].iter().zip(1..) {
        let plan = CommitPlan::new(&topology, AppId(0), &checkout(ops)).expect("valid");
        let run = |_| {
            let start = Instant::now();
            for _ in 0..BINDINGS {
                black_box(plan.clone().bind(&topology, "0123-08")).expect("it begins a run");
            }
            start.elapsed() / BINDINGS
        };
        println!("{name}: {:.2?}", (0..5).map(run).min().unwrap_or_default());
    }
}
