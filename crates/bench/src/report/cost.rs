//! What a checkout cost in a phase.

use serde::Serialize;

use crate::meter::{GENERATOR, Usage};

/// All that was used in a phase, divided by the checkouts offered in it. So each checkout bears
/// its share of the reads, refunds and repeats. Servers on other machines are not counted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Cost {
    pub servers_cpu_us: f64,
    /// The generator and its clients.
    pub generator_cpu_us: f64,
    /// To the disks, by all replicas together.
    pub written_bytes: f64,
}

impl Cost {
    pub(crate) fn new(usage: &Usage, checkouts: u64) -> Option<Self> {
        let cpu_us = |of_generator| {
            let roles = usage.cpu_s.iter().filter(|(role, _)| (*role == GENERATOR) == of_generator);
            roles.fold(0.0, |sum, (_, cpu_s)| sum + cpu_s * 1e6) / checkouts as f64
        };
        (checkouts > 0).then(|| Self {
            servers_cpu_us: cpu_us(false),
            generator_cpu_us: cpu_us(true),
            written_bytes: usage.written_bytes as f64 / checkouts as f64,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_generator_is_counted_apart_from_all_the_servers() {
        let cpu_s = [("coordinators", 3.0), ("stores", 5.0), (GENERATOR, 1.0)];
        let cpu_s = cpu_s.map(|(role, cpu_s)| (role.into(), cpu_s)).into();
        let usage = Usage { cpu_s, written_bytes: 700_000_000, ..Usage::default() };
        let cost = Cost { servers_cpu_us: 80.0, generator_cpu_us: 10.0, written_bytes: 7_000.0 };
        assert_eq!(Cost::new(&usage, 100_000), Some(cost));
        assert_eq!(Cost::new(&usage, 0), None);
    }
}
