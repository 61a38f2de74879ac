//! Shares one machine's cores between processes that would each have had a machine of their own.
//!
//! A load generator gets cores that no node may use. Under overload it has a crowd of waiting buyers
//! to look after, and on shared cores that work slows the cluster, which makes the crowd larger still.
//! See `journal/fencing-the-generator.md`.
//! Those are the first cores, because Linux tends to give a disk's interrupts to the last one.
//!
//! Every checkout waits for its coordinator several times, and for the client. If those few threads
//! have to queue for a core behind a hundred and fifty store nodes, that queue is most of the p99.
//! So where store nodes far outnumber the cores, the coordinators get half of the nodes' cores.
//! They are also kept to those, or the scheduler packs them in among the stores all the same.

use std::io;
use std::ops::Range;
use std::process::{Child, Command};

use ledgerline_model::{NodeId, Topology};

/// Who may run where. Cores go by their rank among those that this process may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cores {
    all: usize,
    /// The nodes have this many, and the generator has the rest.
    nodes: usize,
}

/// How many cores a load generator gets.
#[derive(Clone, Copy, Debug)]
pub enum GeneratorShare {
    /// One for each of so many threads, up to a quarter of all (guessed).
    Threads(usize),
    /// So many, up to half of all.
    Cores(usize),
}

impl Cores {
    pub fn new(all: usize, generator: GeneratorShare) -> Self {
        let spared = match generator {
            GeneratorShare::Threads(threads) => threads.min(all / 4),
            GeneratorShare::Cores(cores) => cores.min(all / 2),
        };
        Self { all, nodes: all - spared }
    }

    /// How many are the generator's alone.
    pub fn for_generator(self) -> usize {
        self.all - self.nodes
    }

    /// Keeps the calling thread to the generator's cores. False if it has none of its own.
    pub fn enter_as_generator(self) -> io::Result<bool> {
        let has_own = self.for_generator() > 0;
        if has_own {
            affinity::narrow(0..self.for_generator())?;
        }
        Ok(has_own)
    }

    /// Keeps the calling thread, and the processes that it starts, to the other cores.
    pub fn enter_as_server(self) -> io::Result<()> {
        affinity::narrow(self.for_generator()..self.all).map(|_| ())
    }

    pub(crate) fn spawn(
        self,
        command: &mut Command,
        node: NodeId,
        topology: &Topology,
    ) -> io::Result<Child> {
        // A child inherits the cores of the thread that starts it.
        let ranks = self.for_node(topology.is_coordinator(node), topology.shards().len());
        let earlier = affinity::narrow(ranks)?;
        let child = command.spawn();
        affinity::restore(earlier)?;
        child
    }

    fn for_node(self, is_coordinator: bool, shards: usize) -> Range<usize> {
        let is_crowded = shards >= self.all && self.all >= 8;
        let first = self.for_generator();
        let first_store = first + self.nodes / 2;
        match (is_crowded, is_coordinator) {
            (false, _) => first..self.all,
            (true, true) => first..first_store,
            (true, false) => first_store..self.all,
        }
    }
}

pub(crate) use affinity::count;

#[cfg(target_os = "linux")]
mod affinity {
    use std::{io, ops::Range};

    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

    pub fn count() -> io::Result<usize> {
        Ok(sched_getaffinity(None)?.count() as usize)
    }

    /// Keeps the calling thread to these of its cores, and returns those that it had.
    pub fn narrow(ranks: Range<usize>) -> io::Result<CpuSet> {
        let (all, mut own) = (sched_getaffinity(None)?, CpuSet::new());
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core));
        cores.skip(ranks.start).take(ranks.len()).for_each(|core| own.set(core));
        sched_setaffinity(None, &own)?;
        Ok(all)
    }

    pub fn restore(cores: CpuSet) -> io::Result<()> {
        Ok(sched_setaffinity(None, &cores)?)
    }
}

/// Other systems cannot keep a process to certain cores, so their cores count as one, which all share.
#[cfg(not(target_os = "linux"))]
mod affinity {
    use std::{io, ops::Range};

    pub struct All;

    pub fn count() -> io::Result<usize> {
        Ok(1)
    }

    pub fn narrow(_: Range<usize>) -> io::Result<All> {
        Ok(All)
    }

    pub fn restore(_: All) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_runs_on_the_generators_cores() {
        let nodes = |cores: Cores, shards| [true, false].map(|it| cores.for_node(it, shards));
        assert_eq!(nodes(Cores::new(32, GeneratorShare::Threads(0)), 50), [0..16, 16..32]);
        assert_eq!(nodes(Cores::new(32, GeneratorShare::Threads(4)), 50), [4..18, 18..32]);
        assert_eq!(nodes(Cores::new(32, GeneratorShare::Threads(11)), 50), [8..20, 20..32]);
        assert_eq!(nodes(Cores::new(4, GeneratorShare::Threads(5)), 3), [1..4, 1..4]);
        assert_eq!(nodes(Cores::new(2, GeneratorShare::Threads(5)), 3), [0..2, 0..2]);
        assert_eq!(nodes(Cores::new(6, GeneratorShare::Cores(3)), 3), [3..6, 3..6]);
        assert_eq!(nodes(Cores::new(4, GeneratorShare::Cores(3)), 3), [2..4, 2..4]);
    }
}
