//! What cancelling an id costs its decision leader's thread, with the encoding of messages and without sockets.
//!
//! Run it with `cargo bench -p ledgerline-steps --bench doubts`. The ids are those of half a minute of the peak.

use ledgerline_steps::coordinator::doubts;

/// The same as a node's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const IDS: usize = 80_000 * 30;

fn main() {
    let cost = doubts::play(IDS);
    let [cpu, metered] = [cost.cpu.as_nanos() as u64, cost.work].map(|it| it as f64 / IDS as f64);
    println!("{:.2} µs, and {:.2} by the meter", cpu / 1e3, metered / 1e3);
}
