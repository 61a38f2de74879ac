//! A round without chance: the largest minority of the coordinators is lost, in each way in turn.
//!
//! The five seconds count from the fault itself, so they must also cover noticing it.

use std::{iter, thread, time::Duration};

use anyhow::{Context, Result};
use itertools::Itertools;
use ledgerline_model::{NodeId, Topology};

use crate::links::Cut;
use crate::machines::{Machines, Partition};
use crate::nemesis::{Fault, both_ways, names, one_way};
use crate::recovery::{self, Demand};
use crate::{Run, say, workload::Workload};

#[derive(Clone, Copy, Debug)]
enum Loss {
    Killed,
    Frozen,
    /// From every node, but not from the clients.
    Isolated(Cut),
    /// They still reach each other, the stores and the clients.
    SplitOff,
    /// They are heard, and hear no other node.
    Deaf,
}

#[derive(Clone, Copy, Debug)]
enum Victims {
    EveryLeader,
    /// Its leader and those who would stand first, which makes the longest election.
    FrontOfCatalog,
    FrontOfDecisionGroup,
}

const LOSSES: [Loss; 6] = [
    Loss::Killed,
    Loss::Frozen,
    Loss::Isolated(Cut::Hold),
    Loss::Isolated(Cut::Reset),
    Loss::SplitOff,
    Loss::Deaf,
];
const VICTIMS: [Victims; 3] =
    [Victims::EveryLeader, Victims::FrontOfCatalog, Victims::FrontOfDecisionGroup];

impl Run {
    pub(crate) fn lose_minorities(&mut self, workload: &Workload) -> Result<()> {
        for (victims, loss) in VICTIMS.into_iter().cartesian_product(LOSSES) {
            thread::sleep(Duration::from_secs(1));
            let leaders = recovery::coordinators_leaders(&self.operator, &self.machines);
            let lost = victims.choose(self.machines.topology(), &self.runtime.block_on(leaders)?);
            say!("{victims:?} {loss:?} {}", names(&self.machines, &lost));
            self.tally.add_fault(loss.inflict(&lost, &mut self.machines)?);

            let demand = Demand { operator: &self.operator, machines: &self.machines, workload };
            let recovery = self.runtime.block_on(demand.meet_in_every_group());
            let recovery = recovery.context("without them")?;
            say!("  without them: {recovery}");
            self.tally.add_recovery(&recovery);
            thread::sleep(Duration::from_secs(1));

            self.machines.heal_all()?;
            self.demand(workload, "all is healed")?;
            let statuses = recovery::all_sound(&self.operator, &self.machines);
            self.tally.add_statuses(&self.runtime.block_on(statuses)?);
        }
        Ok(())
    }
}

impl Victims {
    /// `leaders` has the catalog's, and then each decision group's.
    fn choose(self, topology: &Topology, leaders: &[NodeId]) -> Vec<NodeId> {
        let (all, groups) = (topology.coordinators(), topology.coordinator_groups());
        let front_of = |it: usize| iter::once(leaders[it]).chain(groups[it].members).collect();
        let first: Vec<_> = match self {
            Self::EveryLeader => leaders.to_vec(),
            Self::FrontOfCatalog => front_of(0),
            Self::FrontOfDecisionGroup => front_of(1),
        };
        first.iter().chain(all).copied().unique().take((all.len() - 1) / 2).collect()
    }
}

impl Loss {
    fn inflict(self, lost: &[NodeId], machines: &mut Machines) -> Result<Fault> {
        let all = machines.topology().nodes().collect_vec();
        let mut others = machines.topology().coordinators().to_vec();
        others.retain(|it| !lost.contains(it));
        let (links, cut, fault) = match self {
            Self::Killed => {
                machines.kill_together(lost)?;
                return Ok(Fault::KillMany);
            }
            Self::Frozen => {
                lost.iter().for_each(|&node| machines.pause(node));
                return Ok(Fault::Pause);
            }
            Self::Isolated(cut) => (both_ways(lost, &all), cut, Fault::Isolate),
            Self::SplitOff => (both_ways(lost, &others), Cut::Lose, Fault::Split),
            Self::Deaf => (one_way(&all, lost), Cut::Lose, Fault::CutOneWay),
        };
        machines.cut(Partition { links, cut, around: None, is_total: fault == Fault::Isolate });
        Ok(fault)
    }
}
