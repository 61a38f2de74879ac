//! What a checkout costs its decision leader's thread, with the encoding of messages and without sockets.
//!
//! Run it with `cargo bench -p ledgerline-steps --bench leader`. The cache is warmer here than in a cluster.

use ledgerline_steps::coordinator::sale;

/// The same as a node's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let (cost, sold) = sale::play(1_000);
    let [cpu, metered] = [cost.cpu.as_nanos() as u64, cost.work].map(|it| it as f64 / sold as f64);
    println!("{:.2} µs, and {:.2} by the meter", cpu / 1e3, metered / 1e3);
}
