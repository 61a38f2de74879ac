//! A fixed piece of work that shows how fast the host is at the moment.
//!
//! A virtual machine's speed can drift by 40% within minutes while it reports no stolen time. Two runs
//! can be compared only if their probes took about as long.

use std::collections::BTreeSet;
use std::{hint::black_box, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

/// Enough to miss a core's own caches, as a shard's lookups do.
const KEYS: u64 = 200_000;

/// The median of three tries, in milliseconds of the thread's CPU time.
pub fn probe_ms() -> f64 {
    let mut tries = [(); 3].map(|()| {
        let began = cpu_time();
        let mut keys = BTreeSet::new();
        keys.extend((0..KEYS).map(|key| xxh3_64(&key.to_le_bytes())));
        drop(black_box(keys));
        cpu_time() - began
    });
    tries.sort();
    tries[1].as_secs_f64() * 1e3
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
