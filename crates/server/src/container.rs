//! The limits that a container or a supervisor has put on this process.
//!
//! Some would end the node without a word, perhaps months later and on every replica at once. It refuses those at the start.

use std::{fs, path::Path};

use anyhow::{Result, bail};
use rustix::process::{Resource, getrlimit};

/// The core thread, the API's, the couriers, the logger's and a few that come and go.
const OWN_THREADS: usize = 14;
/// One for each lane, and one more for each job of low priority.
const REPLICA_THREADS: usize = 15;
/// Files have some tens of megabytes, but the log's can grow until the next is ready. Guessed.
const LEAST_FILE_BYTES: u64 = 1 << 30;

pub fn check_limits(replicas: usize) -> Result<()> {
    let threads = lowest_limit(Path::new("/"), "pids", ["pids.max"; 2]);
    check(replicas, threads, getrlimit(Resource::Fsize).current)
}

fn check(replicas: usize, threads: Option<usize>, file_bytes: Option<u64>) -> Result<()> {
    let least = OWN_THREADS + REPLICA_THREADS * replicas;
    if let Some(limit) = threads.filter(|&limit| limit < least) {
        bail!("the limit on threads (pids.max) is {limit}: raise it to {least} or more");
    }
    if let Some(limit) = file_bytes.filter(|&limit| limit < LEAST_FILE_BYTES) {
        bail!("the limit on a file's size (ulimit -f) is {limit} bytes: remove it");
    }
    Ok(())
}

/// Of this process's control groups and all that enclose them. `files` has the name in each version of those.
pub fn lowest_limit(root: &Path, controller: &str, files: [&str; 2]) -> Option<usize> {
    let read = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let lowest = |line: &str| {
        let (mount, group, file) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, name, group] if name == controller => (name, group, files[0]),
            [_, "", group] => ("", group, files[1]),
            _ => return None,
        };
        let mount = Path::new("sys/fs/cgroup").join(mount);
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        groups.filter_map(|group| read(&mount.join(group).join(file)).trim().parse().ok()).min()
    };
    read("proc/self/cgroup".as_ref()).lines().filter_map(lowest).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_that_would_end_the_node_later_is_named_at_the_start() {
        check(3, None, None).unwrap();
        check(1, Some(30), Some(1 << 40)).unwrap();
        assert!(check(3, Some(30), None).unwrap_err().to_string().contains("pids.max"));
        assert!(check(1, None, Some(1 << 20)).unwrap_err().to_string().contains("ulimit -f"));
    }
}
