//! Opening and closing replicas while the node runs.
//!
//! A replica is closed as soon as the layout, or a peer, says that it has a successor. Its jobs may still be
//! running then, so its directory stays *busy* until they have ended. Opening one waits for the disk, so the
//! driver does that: see [`Node::take_chores`](crate::Node::take_chores).

use std::{collections::BTreeMap, io, mem, sync::Arc};

use ledgerline_model::{ByGroup, Group, GroupId, NodeId, Timestamp, Topology};
use ledgerline_protocol::{Moment, Tuning};
use ledgerline_replica::{Replica, room_for_a_newcomer};
use ledgerline_storage::bequest::{self, Inheritance};
use ledgerline_storage::{Disk, Fault, Space, tenure};

use crate::Visit;

/// Work on directories that no replica has open. The driver does these one at a time, in order.
pub enum Chore {
    /// The result goes to [`Node::handle_opened`](crate::Node::handle_opened).
    Open(Vacancy),
    /// For each of these groups that the node has a directory of, [`tenure::end_if_released`].
    Tidy(Vec<Group>),
    Visit(Visit),
}

/// A replica that the layout gives the node.
pub struct Vacancy {
    pub topology: Arc<Topology>,
    pub group: GroupId,
    me: NodeId,
    seed: u64,
    now: Moment,
    inheritance: Option<Inheritance>,
}

impl Vacancy {
    /// `None` if the disk shows that the layout is out of date.
    pub fn open(self, disk: Arc<dyn Disk>, tuning: Tuning) -> Result<Option<Replica>, Fault> {
        let Self { topology, group, me, seed, now, inheritance } = self;
        let since = topology.group(group).tenure_of(me).expect("it holds a member").since;
        if !tenure::begin(&*disk, since)? {
            return Ok(None);
        }
        if let Some(inheritance) = inheritance {
            inheritance.install(&*disk, &topology.describe_replica(topology.group(group), me))?;
        }
        bequest::discard(&*disk)?;
        let replica = Replica::open(&topology, group, me, disk, tuning, seed, now)?;
        Ok(Some(replica).filter(|it| !it.has_successor()))
    }
}

/// Reads the space on the node's disk, even if no replica is there. It must not wait for the device.
pub type Gauge = Box<dyn Fn() -> io::Result<Space> + Send>;

pub struct Holdings {
    me: NodeId,
    pub rng: fastrand::Rng,
    /// The latest tenure for which each directory has been opened. None is opened twice for one, except on
    /// the files that it has inherited for it.
    opened: BTreeMap<GroupId, Timestamp>,
    inheritances: BTreeMap<(GroupId, Timestamp), Inheritance>,
    /// The jobs that the driver has yet to finish. To open the directory counts as one.
    jobs: ByGroup<usize>,
    may_have_chores: bool,
    pub gauge: Option<Gauge>,
}

impl Holdings {
    pub fn new(me: NodeId, seed: u64) -> Self {
        let (opened, inheritances, jobs) = Default::default();
        Self {
            me,
            rng: fastrand::Rng::with_seed(seed),
            opened,
            inheritances,
            jobs,
            may_have_chores: true,
            gauge: None,
        }
    }

    /// For one more replica, as far as is known.
    pub fn room_bytes(&self) -> u64 {
        self.gauge.as_ref().and_then(|gauge| gauge().ok()).map_or(0, room_for_a_newcomer)
    }

    pub fn note_jobs(&mut self, group: GroupId, count: usize) {
        self.jobs[group] += count;
    }

    pub fn note_done(&mut self, group: GroupId) {
        self.jobs[group] -= 1;
    }

    pub fn is_busy(&self, group: GroupId) -> bool {
        self.jobs[group] > 0
    }

    /// Its replica must have been closed.
    pub fn open_again(&mut self, group: GroupId, tenure: Timestamp, inheritance: Inheritance) {
        self.opened.remove(&group);
        self.inheritances.insert((group, tenure), inheritance);
    }

    /// The layout has changed, or a directory may no longer be busy.
    pub fn look_again(&mut self) {
        self.may_have_chores = true;
    }

    pub fn take_vacancies(&mut self, topology: &Arc<Topology>, now: Moment) -> Vec<Vacancy> {
        let mut vacancies = Vec::new();
        for group in topology.groups() {
            if let Some(tenure) = group.tenure_of(self.me)
                && self.jobs[group.id] == 0
                && self.opened.insert(group.id, tenure.since) != Some(tenure.since)
            {
                self.jobs[group.id] += 1;
                let (topology, seed) = (topology.clone(), self.rng.u64(..));
                let (group, me) = (group.id, self.me);
                let inheritance = self.inheritances.remove(&(group, tenure.since));
                vacancies.push(Vacancy { topology, group, me, seed, now, inheritance });
            }
        }
        vacancies
    }

    pub fn take_chores(&mut self, topology: &Arc<Topology>, now: Moment) -> Vec<Chore> {
        if !mem::take(&mut self.may_have_chores) {
            return Vec::new();
        }
        let left = topology.groups().iter().chain(&topology.layout().retired).filter(|group| {
            self.jobs[group.id] == 0 && group.has_released(self.me, Timestamp::default())
        });
        // First, because it makes room.
        let tidy = Some(Vec::from_iter(left.cloned())).filter(|it| !it.is_empty()).map(Chore::Tidy);
        tidy.into_iter()
            .chain(self.take_vacancies(topology, now).into_iter().map(Chore::Open))
            .collect()
    }
}
