//! Machines that are resumed from a snapshot of their memory and disk.
//!
//! A process cannot be copied. But runs are deterministic, so a second run that stops earlier has it.
//!
//! The server's receipts (`crates/server/src/network/receipts.rs`) are modelled here. A node that has
//! heard from the machine since the snapshot is a *witness*. No message passes between the two, and the
//! machine finds out from the first that the witness sends, or when it makes its connections anew.
//!
//! A machine whose [`Hypervisor`] tells gets no such help, so that the generation id must be enough.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{self, AssertUnwindSafe};

use ledgerline_model::NodeId;

use super::inbox::Input;
use super::network::Link;
use super::{Cluster, Doubt, Host, Local};
use crate::{TRACING, Time, trace};

/// A machine as it was at some moment.
pub struct Frozen {
    node: NodeId,
    host: Host,
    at: Time,
    hypervisor: Hypervisor,
}

/// Whether a resumed machine gets a new generation id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hypervisor {
    Silent,
    Tells(Caught),
}

/// Where the snapshot has caught the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caught {
    /// Its next turn has read the clocks already, or its next start the generation id.
    pub is_mid_step: bool,
    /// For so long after the resumption only its disk threads run, and its input piles up.
    pub sleeps_for: Time,
}

impl Hypervisor {
    pub const TELLS: Self = Self::Tells(Caught { is_mid_step: false, sleeps_for: Time::ZERO });
}

/// What the wall clock of a resumed machine says.
#[derive(Clone, Copy, Debug)]
pub enum WallClock {
    Right,
    /// It has gone back too, until the healing.
    Behind,
}

/// A machine that has yet to find out.
#[derive(Clone, Copy)]
struct Unaware {
    frozen: Time,
    resumed: Time,
    is_isolated: bool,
}

#[derive(Default)]
pub(super) struct Resumptions {
    /// When the latest message that has arrived by each link was sent.
    heard: BTreeMap<Link, Time>,
    unaware: BTreeMap<NodeId, Unaware>,
    /// How many generation ids have been given out.
    ids: u64,
}

thread_local! {
    /// While this thread tells a story for the second time: the machine that is wanted from it, and when.
    static WANTED: Cell<Option<(NodeId, Time)>> = const { Cell::new(None) };
    static FROZEN: RefCell<Option<Frozen>> = const { RefCell::new(None) };
}

impl Frozen {
    /// Runs `story` as far as its call of [`Cluster::offer_snapshot`] at that time. An earlier storm may need a third.
    pub fn from_a_second_run(node: NodeId, at: Time, story: impl FnOnce()) -> Self {
        let was_tracing = TRACING.replace(false);
        let outer = WANTED.replace(Some((node, at)));
        let _stopped = panic::catch_unwind(AssertUnwindSafe(story));
        TRACING.set(was_tracing);
        WANTED.set(outer);
        FROZEN.take().expect("a second run goes the same way")
    }

    /// The one that will resume it. Otherwise that is a silent one.
    pub fn under(self, hypervisor: Hypervisor) -> Self {
        Self { hypervisor, ..self }
    }
}

impl Cluster {
    pub fn freeze(&mut self, node: NodeId) -> Frozen {
        self.pause(node);
        let host = std::mem::take(self.host(node));
        Frozen { node, host, at: self.now, hypervisor: Hypervisor::Silent }
    }

    /// Ends the run, if it is a second one.
    pub fn offer_snapshot(&mut self) {
        if let Some((node, _)) = WANTED.get().filter(|&(_, at)| at <= self.now) {
            FROZEN.set(Some(self.freeze(node)));
            panic::resume_unwind(Box::new(()));
        }
    }

    /// Those that are up, and have heard from the node since then.
    pub fn witnesses(&self, node: NodeId, since: Time) -> BTreeSet<NodeId> {
        let heard =
            self.resumptions.heard.iter().filter(|(it, sent)| it.0 == node && **sent > since);
        heard.map(|(link, _)| link.1).collect()
    }

    /// What the machine has sent, and has yet to arrive, is lost with its connections.
    pub fn thaw(&mut self, Frozen { node, host, at, hypervisor }: Frozen, clock: WallClock) {
        trace!(self.now, "FAULT: {node} goes back to {at:?}, with its wall clock {clock:?}");
        let replicas = self.status(node).into_iter().flat_map(|it| it.replicas);
        let generations = Vec::from_iter(replicas.map(|it| (it.group, it.storage.generation)));
        generations.iter().for_each(|&(group, _)| self.note_harm(node, group, false));
        let later = self.exchange(node, host);
        let owed = later.process.into_iter().flat_map(|it| it.owed.into_keys());
        self.replies.extend(owed.map(|id| (id, None)));
        for (group, generation) in generations {
            self.harmed_groups.insert(group);
            self.host(node).doubt(group, Doubt::Harmed);
            if hypervisor == Hypervisor::Silent {
                self.host(node).gone_back.insert(group, generation);
            }
        }
        let (age, host) = (self.now - at, self.host(node));
        host.process.iter_mut().for_each(|it| it.lose_clients());
        host.clocks.offset_us -= age.as_micros() as i64;
        host.clocks.jump_ms -=
            if let WallClock::Right = clock { 0 } else { age.as_millis() as i64 };
        if let Hypervisor::Tells(caught) = hypervisor {
            return self.tell_of_resumption(node, caught);
        }
        self.resumptions
            .unaware
            .insert(node, Unaware { frozen: at, resumed: self.now, is_isolated: false });
        self.resume(node, Time::ZERO);
    }

    /// The machines go back together, so none has a receipt from another's later life. That would keep them apart for good.
    pub fn thaw_together(&mut self, machines: Vec<Frozen>, clock: WallClock) {
        let is_one = |node| machines.iter().any(|it| it.node == node);
        self.resumptions.heard.retain(|&(from, to), _| !(is_one(from) && is_one(to)));
        machines.into_iter().for_each(|it| self.thaw(it, clock));
    }

    /// The machine is saved and goes on from there, under a new generation id. It has lost nothing.
    pub fn save_and_restore(&mut self, node: NodeId) {
        self.tell_of_resumption(node, Caught { is_mid_step: false, sleeps_for: Time::ZERO });
    }

    fn tell_of_resumption(&mut self, node: NodeId, caught: Caught) {
        trace!(self.now, "{node} gets a new generation id: {caught:?}");
        self.resumptions.ids += 1;
        let host = &mut self.hosts[usize::from(node.0)];
        host.id_page.change(self.resumptions.ids);
        if !caught.is_mid_step {
            host.id_page.show();
        }
        self.topology.groups_of(node).for_each(|group| host.doubt(group.id, Doubt::Rebooted));
        host.paused = false;
        let Some(process) = &mut host.process else { return };
        let wakes_at = self.now + caught.sleeps_for;
        (process.busy_until, process.wake_at) = (wakes_at, Time::MAX);
        self.wake(node, wakes_at);
        self.move_lanes(node);
    }

    /// Until it finds out, it exchanges no messages with those who are not witnesses either.
    pub fn isolate(&mut self, node: NodeId) {
        self.resumptions.unaware.entry(node).and_modify(|it| it.is_isolated = true);
    }

    /// If the node has gone back, it finds out now.
    pub fn expose(&mut self, node: NodeId) {
        if self.resumptions.unaware.contains_key(&node) {
            self.deliver(node, Input::GoneBack);
        }
    }

    pub(super) fn ask_for_receipts(&mut self, node: NodeId) {
        self.host(node).warned_at = Some(self.now);
        let Some(unaware) = self.resumptions.unaware.get(&node) else { return };
        for witness in self.witnesses(node, unaware.frozen) {
            if let [Some(at), _] = self.network.arrivals((witness, node), self.now, &mut self.dice)
            {
                self.schedule(node, at, Local::Receipt);
            }
        }
    }

    /// Whether a message that was sent then is received.
    pub(super) fn passes(&mut self, (from, to): Link, sent: Time) -> bool {
        for (node, peer) in [(from, to), (to, from)] {
            let Some(&Unaware { frozen, resumed, is_isolated }) =
                self.resumptions.unaware.get(&node)
            else {
                continue;
            };
            let heard = self.resumptions.heard.get(&(node, peer));
            if heard.is_some_and(|it| frozen < *it && *it < resumed) {
                if node == to {
                    self.expose(node);
                }
                return false;
            } else if is_isolated || node == from && sent < resumed {
                return false;
            }
        }
        if self.host(to).is_up() {
            let heard = self.resumptions.heard.entry((from, to)).or_default();
            *heard = sent.max(*heard);
        }
        true
    }

    pub(super) fn note_exposed(&mut self, node: NodeId) -> bool {
        self.resumptions.unaware.remove(&node).is_some()
    }

    /// The process has ended. If it had yet to find out, no receipt can tell the next, so the machine
    /// is rebooted: `spares` has those that restart on a snapshot.
    pub(super) fn forget_receipts(&mut self, node: NodeId) {
        self.resumptions.heard.retain(|link, _| link.1 != node);
        if self.resumptions.unaware.remove(&node).is_some() {
            self.host(node).drive.state().witnesses.clear();
        }
    }
}
