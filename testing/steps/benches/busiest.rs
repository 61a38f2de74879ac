//! What a leg costs the hottest payee's leader, and a claim that of one block, without sockets.
//!
//! Run it with `cargo bench -p ledgerline-steps --bench busiest`. `payee` or `claims` after `--` chooses one.

use ledgerline_steps::participant::busiest::{CLAIMS, LEGS, claim_from_one_block, pay_one_account};
use ledgerline_steps::participant::rig::Cost;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let names = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with('-')));
    let is_chosen = |name: &str| names.is_empty() || names.contains(&name.into());
    let show = |name: &str, cost: Cost, count: usize| {
        let (each, work) = (cost.cpu.as_secs_f64() / count as f64, cost.work / count as u64);
        println!("{name}: {:.2} µs, for which {work} ns are charged", each * 1e6);
    };
    // A wave of 12,800 is far more than a turn can take, so most of it queues.
    let loads = [(128, 128), (128, 12_800), (128, 102_400), (12_800, 12_800)];
    for (wave, pending) in loads.into_iter().filter(|_| is_chosen("payee")) {
        let name = format!("a leg, in waves of {wave} with {pending} undecided");
        show(&name, pay_one_account(wave, pending), LEGS);
    }
    if is_chosen("claims") {
        show("a claim", claim_from_one_block(), CLAIMS);
    }
}
