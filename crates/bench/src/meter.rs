//! The processor time, memory and disk writes of this machine's processes, from `/proc`.

use std::collections::{BTreeMap, HashMap};
use std::{fs, os::unix::fs::MetadataExt, path::Path};

use rustix::param::{clock_ticks_per_second, page_size};
use serde::{Deserialize, Serialize};

pub const GENERATOR: &str = "generator";

/// A process of the system under test, on this machine.
#[derive(Clone, Debug)]
pub struct Process {
    pub pid: u32,
    /// Processes of one name are one server, and the memory that they share is counted once.
    pub name: String,
    /// The report adds up processes by role, such as `coordinators`.
    pub role: &'static str,
}

/// What was used between two moments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// By role.
    pub cpu_s: BTreeMap<String, f64>,
    /// By role: for how long its threads, added up, were ready to run and had no core.
    pub core_wait_s: BTreeMap<String, f64>,
    /// By name, for the servers.
    pub process_cpu_s: BTreeMap<String, f64>,
    /// For how long this process's cores, added up, were ready to run and their host ran something else.
    pub stolen_s: f64,
    /// What the servers sent to the disks: logs, flushes and merges, on all replicas.
    pub written_bytes: u64,
    /// The most that the servers together had resident.
    pub servers_peak_bytes: u64,
    pub generator_peak_bytes: u64,
}

/// Reads often, so that a process that is killed takes little with it.
#[derive(Default)]
pub struct Meter {
    ticks_by_pid: HashMap<u32, u64>,
    written_by_pid: HashMap<u32, u64>,
    core_wait_ns_by_thread: HashMap<u32, u64>,
    stolen_ticks: u64,
    usage: Usage,
}

impl Meter {
    pub fn read(&mut self, servers: Vec<Process>) {
        let (mut resident, mut shared_by_name) = (0, HashMap::new());
        for Process { pid, name, role } in servers {
            let Some((cpu_s, bytes)) = self.charge(pid, role) else { continue };
            *self.usage.process_cpu_s.entry(name.clone()).or_default() += cpu_s;
            if let Some(written) = written_bytes(pid) {
                let earlier = self.written_by_pid.insert(pid, written).unwrap_or(0);
                self.usage.written_bytes += written.saturating_sub(earlier);
            }
            let shared = shared_bytes(pid).unwrap_or(0).min(bytes);
            let most = shared_by_name.entry(name).or_insert(0);
            *most = shared.max(*most);
            resident += bytes - shared;
        }
        let stolen = stolen_ticks().unwrap_or(0);
        let more = stolen.saturating_sub(std::mem::replace(&mut self.stolen_ticks, stolen));
        self.usage.stolen_s += more as f64 / clock_ticks_per_second() as f64;
        resident += shared_by_name.values().sum::<u64>();
        self.usage.servers_peak_bytes = self.usage.servers_peak_bytes.max(resident);
        if let Some((_, bytes)) = self.charge(std::process::id(), GENERATOR) {
            self.usage.generator_peak_bytes = self.usage.generator_peak_bytes.max(bytes);
        }
    }

    /// What has been read since the last call.
    pub fn take(&mut self) -> Usage {
        std::mem::take(&mut self.usage)
    }

    /// Returns the seconds used since the last reading, and the bytes resident now.
    fn charge(&mut self, pid: u32, role: &str) -> Option<(f64, u64)> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        // Numbered as in proc(5), where the first after the command's name is the third.
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let ticks = field(14)? + field(15)?;
        let earlier = self.ticks_by_pid.insert(pid, ticks).unwrap_or(0);
        let cpu_s = ticks.saturating_sub(earlier) as f64 / clock_ticks_per_second() as f64;
        *self.usage.cpu_s.entry(role.into()).or_default() += cpu_s;
        for (thread, ns) in core_waits_ns(pid) {
            let earlier = self.core_wait_ns_by_thread.insert(thread, ns).unwrap_or(0);
            *self.usage.core_wait_s.entry(role.into()).or_default() +=
                ns.saturating_sub(earlier) as f64 / 1e9;
        }
        Some((cpu_s, field(24)? * page_size() as u64))
    }
}

/// Each thread's id, and for how long it has waited for a core since it began.
fn core_waits_ns(pid: u32) -> impl Iterator<Item = (u32, u64)> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| {
        let times = fs::read_to_string(thread.path().join("schedstat")).ok()?;
        Some((thread.file_name().to_str()?.parse().ok()?, times.split(' ').nth(1)?.parse().ok()?))
    })
}

fn shared_bytes(pid: u32) -> Option<u64> {
    let pages = fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    Some(pages.split(' ').nth(2)?.parse::<u64>().ok()? * page_size() as u64)
}

/// Since the machine started, from the cores that this process may use.
fn stolen_ticks() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let mask = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed:"))?;
    stolen_from(mask, &fs::read_to_string("/proc/stat").ok()?)
}

/// `mask` has a bit for each core, in hexadecimal.
fn stolen_from(mask: &str, stat: &str) -> Option<u64> {
    let digits: Vec<_> = mask.chars().rev().filter_map(|digit| digit.to_digit(16)).collect();
    let is_ours = |core: usize| digits.get(core / 4).is_some_and(|it| it >> (core % 4) & 1 == 1);
    let cores = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
    let ours = cores.filter(|(core, _)| core.parse().is_ok_and(is_ours));
    ours.map(|(_, times)| times.split(' ').nth(7)?.parse::<u64>().ok()).sum()
}

/// Since the process began. Writes to a file system in memory do not count.
fn written_bytes(pid: u32) -> Option<u64> {
    let counters = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counters.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()
}

impl Usage {
    /// Adds what another part of the generator saw in the same time.
    pub fn add_part(&mut self, other: &Self) {
        self.add_totals(other);
        self.servers_peak_bytes += other.servers_peak_bytes;
        self.generator_peak_bytes += other.generator_peak_bytes;
    }

    /// Adds a later stretch of time.
    pub fn add_later(&mut self, other: &Self) {
        self.add_totals(other);
        self.servers_peak_bytes = self.servers_peak_bytes.max(other.servers_peak_bytes);
        self.generator_peak_bytes = self.generator_peak_bytes.max(other.generator_peak_bytes);
    }

    fn add_totals(&mut self, other: &Self) {
        self.stolen_s += other.stolen_s;
        self.written_bytes += other.written_bytes;
        let pairs = [
            (&mut self.cpu_s, &other.cpu_s),
            (&mut self.core_wait_s, &other.core_wait_s),
            (&mut self.process_cpu_s, &other.process_cpu_s),
        ];
        for (totals, more) in pairs {
            for (key, cpu_s) in more {
                *totals.entry(key.clone()).or_default() += cpu_s;
            }
        }
    }
}

/// A machine that ran a part of the generator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Machine {
    pub processor: String,
    pub cores: usize,
    pub memory_bytes: u64,
}

impl Machine {
    pub fn this() -> Self {
        let line = |file: &str, key: &str| {
            let text = fs::read_to_string(file).ok()?;
            let (_, value) = text.lines().find(|line| line.starts_with(key))?.split_once(':')?;
            Some(value.trim().to_owned())
        };
        let memory_kib = line("/proc/meminfo", "MemTotal")
            .and_then(|total| total.trim_end_matches(" kB").parse::<u64>().ok());
        Self {
            processor: line("/proc/cpuinfo", "model name").unwrap_or(std::env::consts::ARCH.into()),
            cores: std::thread::available_parallelism().map_or(1, Into::into),
            memory_bytes: memory_kib.unwrap_or(0) * 1024,
        }
    }
}

/// Disk space in use. The servers are running, so a file may vanish while this looks.
pub fn bytes_under(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { bytes_under(&entry.path()) } else { metadata.blocks() * 512 })
    };
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(size).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_was_stolen_from_our_own_cores_counts() {
        let stat = "cpu  9 9 9 9 9 9 9 1111 0 0\ncpu0 9 9 9 9 9 9 9 1 0 0\ncpu1 9 9 9 9 9 9 9 10 0 0\n\
            cpu5 9 9 9 9 9 9 9 100 0 0\ncpu32 9 9 9 9 9 9 9 1000 0 0\nintr 7 7";
        assert_eq!(stolen_from("\t1,00000022", stat), Some(1_110));
    }
}
