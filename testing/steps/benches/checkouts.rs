//! What each branch of a checkout costs its shard's leader, without sockets or the encoding of messages.
//!
//! Run it with `cargo bench -p ledgerline-steps --bench checkouts`. Names after `--` choose branches.

use ledgerline_steps::participant::checkouts::{BRANCHES, PARTS};

/// The same as a node's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let names = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with('-')));
    for part in PARTS.iter().filter(|it| names.is_empty() || names.contains(&it.name.into())) {
        let each = part.play().cpu.as_secs_f64() / BRANCHES as f64;
        println!("{} {:.2} µs", part.name, each * 1e6);
    }
}
