//! What one step costs a node as its backlog grows. A `rig` runs the node alone, and plays its peers.
//! The benchmarks time its `scenes`, and the tests judge the same scenes by counts.

pub mod coordinator {
    pub mod doubts;
    mod rig;
    pub mod sale;
    pub mod scenes;
}

pub mod participant {
    pub mod busiest;
    pub mod checkouts;
    pub mod rig;
    pub mod scenes;
}

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
