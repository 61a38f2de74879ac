//! The node's memory budget, and the bounds that follow from it.

use std::{fs, path::Path};

use ledgerline_model::{NodeId, Topology};
use ledgerline_protocol::Tuning;

use crate::container::lowest_limit;

/// What the HTTP and TLS libraries can keep for one client, which they do not report: a frame, a request's
/// head, a record each way, and what waits to be written. Estimated. An idle connection has a tenth of it.
const CONNECTION_BYTES: usize = 256 << 10;

/// Of all the replicas on a machine, which as a rule share a disk with the logs. Each read is up to 1 MiB.
const SCRUBS_A_SECOND: usize = 32;

/// For each of a node's replicas. Without a budget they get the usual amount, unless that would leave less
/// than half of the machine or container to the page cache.
pub fn tuning(budget_bytes: Option<usize>, replicas: usize) -> Tuning {
    let usual = Tuning::default().memory_bytes * replicas;
    let budget_bytes = budget_bytes
        .unwrap_or_else(|| available(Path::new("/")).map_or(usual, |bytes| usual.min(bytes / 2)));
    let least_bytes = Tuning::LEAST_MEMORY_BYTES * replicas;
    if budget_bytes < least_bytes {
        tracing::warn!(budget_bytes, least_bytes, "a backlog could exceed the memory budget");
    }
    Tuning::within(budget_bytes / replicas)
}

/// The default for each of a node's replicas, when the nodes of its machine share it. `alone` is what
/// they would have on a machine of their own.
pub fn shared(alone: Tuning, topology: &Topology, me: NodeId) -> Tuning {
    let Some(machine_bytes) = available(Path::new("/")) else { return alone };
    let (share_bytes, least_bytes) =
        (share(machine_bytes, topology, me), Tuning::LEAST_MEMORY_BYTES);
    if share_bytes < least_bytes && alone.memory_bytes >= least_bytes {
        tracing::warn!(
            share_bytes,
            least_bytes,
            "this host's nodes could take over half of its memory"
        );
    }
    Tuning::within(share_bytes.max(least_bytes).min(alone.memory_bytes))
}

/// See [`Tuning::scrub_rests`].
pub fn scrub_rests(topology: &Topology, me: NodeId) -> u64 {
    replicas_here(topology, me).div_ceil(SCRUBS_A_SECOND) as u64
}

fn share(machine_bytes: usize, topology: &Topology, me: NodeId) -> usize {
    machine_bytes / 2 / replicas_here(topology, me)
}

fn replicas_here(topology: &Topology, me: NodeId) -> usize {
    let replicas = topology.groups().iter().flat_map(|group| group.members);
    // A spare may be given a shard while the others run.
    let replicas = replicas.chain(topology.spares());
    let is_here = |&node: &NodeId| topology.node(node).shares_a_machine_with(topology.node(me));
    replicas.filter(is_here).count().max(1)
}

/// How many clients' connections fit, at their worst, in half as much again as the replicas have.
pub fn connections(tuning: &Tuning, replicas: usize) -> usize {
    tuning.memory_bytes.max(Tuning::LEAST_MEMORY_BYTES) * replicas / 2 / CONNECTION_BYTES
}

/// The machine's memory, or the lowest limit of this process's control groups. Only Linux says.
fn available(root: &Path) -> Option<usize> {
    let machine = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let kib = machine.split_whitespace().nth(1)?.parse::<usize>().ok()?;
    // At the first a process is killed, and at the second it is throttled.
    let limits = ["memory.max", "memory.high"]
        .map(|file| lowest_limit(root, "memory", ["memory.limit_in_bytes", file]));
    Some(limits.into_iter().flatten().fold(kib << 10, usize::min))
}

/// The system would kill a node that used a budget beyond its machine or container. It gets the default instead.
pub fn is_possible(&budget_bytes: &usize) -> bool {
    let limit = available(Path::new("/")).filter(|&limit| limit < budget_bytes);
    if let Some(limit_bytes) = limit {
        tracing::warn!(
            budget_bytes,
            limit_bytes,
            "ignoring a memory budget that is over the limit"
        );
    }
    limit.is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_smaller_budget_allows_fewer_connections_but_never_too_few_for_ordinary_pools() {
        let within = |mib: usize| connections(&tuning(Some(mib << 20), 2), 2);
        assert_eq!([256, 2_048, 4_096].map(within), [3_328, 4_096, 8_192]);
    }

    #[test]
    fn half_of_a_machine_is_divided_among_the_replicas_of_all_its_nodes() {
        let shares = |hosts: [&str; 6]| {
            let mut text =
                "id = 'i'\ncatalog = ['0', '1', '2']\ndecision_groups = [['0', '1', '2']]\n\
                [[store]]\nname = 's'\ntype = 'kv'\nshards = [['3', '4', '5']]\n"
                    .to_owned();
            for (node, host) in hosts.iter().enumerate() {
                text += &format!("[[node]]\nname = '{node}'\npeer = '{host}:7{node}'\napi = ''\n");
            }
            let file = ledgerline_model::cluster::ClusterFile::parse(&text).unwrap();
            let topology = Topology::new(file).unwrap();
            Vec::from_iter(topology.nodes().map(|node| share(72, &topology, node)))
        };
        assert_eq!(shares(["a", "b", "c", "d", "e", "f"]), [18, 18, 18, 36, 36, 36]);
        assert_eq!(
            shares(["a", "b", "[fd00::1]", "a", "[fd00::1]", "[fd00::2]"]),
            [12, 18, 12, 12, 12, 36]
        );
        let loopback = ["127.0.0.1", "127.0.0.2", "127.0.0.3", "[::1]", "localhost", "127.0.0.1"];
        assert_eq!(shares(loopback), [4; 6]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_budget_beyond_the_machine_is_not_taken() {
        assert!(is_possible(&(1 << 20)) && !is_possible(&usize::MAX));
    }

    #[test]
    fn the_lowest_limit_of_any_enclosing_group_counts() {
        let root = tempfile::tempdir().unwrap();
        let after = |path: &str, content: &str| {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
            available(root.path())
        };
        assert_eq!(after("proc/self/cgroup", "4:memory:/old\n0::/slice/node\n"), None);
        assert_eq!(after("proc/meminfo", "MemTotal:   8 kB\nMemFree: 1 kB\n"), Some(8_192));
        assert_eq!(after("sys/fs/cgroup/slice/node/memory.max", "max\n"), Some(8_192));
        assert_eq!(after("sys/fs/cgroup/slice/memory.max", "5000\n"), Some(5_000));
        assert_eq!(after("sys/fs/cgroup/slice/node/memory.high", "900\n"), Some(900));
        assert_eq!(after("sys/fs/cgroup/memory/old/memory.limit_in_bytes", "70\n"), Some(70));
    }
}
