//! Starting, stopping and harming hosts.

use std::{collections::BTreeSet, io::ErrorKind, time::Duration};

use ledgerline_model::{Group, GroupId, NodeId};
use ledgerline_node::{Hypervisor, HypervisorWatch, Node};
use ledgerline_protocol::{Admin, Clock};
use ledgerline_storage::{Fault, Lane};

use super::host::{Doubt, Process};
use super::inbox::Inbox;
use super::network::both_ways;
use super::platter::Directory;
use super::{Cluster, Event, Local};
use crate::{Time, ms, trace};

pub const PROMPT_RESTART: Duration = ms(50);

impl Cluster {
    /// Does nothing to a node that is up.
    pub fn start(&mut self, node: NodeId) {
        self.start_after_reading(node, Duration::ZERO);
    }

    /// As if the process had begun so long ago, and had been reading its logs since.
    pub fn start_after_reading(&mut self, node: NodeId, reading: Duration) {
        self.start_after(node, reading, Duration::ZERO);
    }

    /// The same for one that has `listened` for some of that time, and has had no call from a forgotten node.
    pub fn start_after(&mut self, node: NodeId, reading: Duration, listened: Duration) {
        let host = &mut self.hosts[usize::from(node.0)];
        if host.is_up() || !self.topology.has_node(node) {
            return;
        }
        trace!(self.now, "{node} starts");
        host.life += 1;
        host.started_at = self.now;
        let uptime_us = self.dice.pick(&[0, 1 << 40]);
        host.clocks.offset_us = uptime_us - self.now.as_micros() as i64;
        let topology = host.layout.clone().unwrap_or_else(|| self.layouts.first_of(node));
        let tuning = self.tuning.clone();
        let (seed, clock) = (self.dice.u64(..), host.clocks.read(self.now));
        let clock = Clock { unix_ms: clock.unix_ms - reading.as_millis() as u64, ..clock };
        host.clocks.offset_us += reading.as_micros() as i64;
        let id = host.id_page.generation_id();
        let watch = HypervisorWatch::start(host.id_page.clone());
        host.id_page.show();
        let mount = |group: &Group| host.drive.mount(group.id, watch.clone());
        match Node::open(topology, node, tuning, seed, clock, watch.clone(), mount) {
            Ok(mut opened) => {
                opened.note_early_listening(listened);
                let drive = host.drive.clone();
                let opened = opened.with_gauge(Box::new(move || Ok(drive.state().space())));
                host.process =
                    Some(Process::new(opened, watch, id, Inbox::new(self.pace.slowdown)));
                self.turn(node);
            }
            Err(fault) => self.stop(node, Some(fault)),
        }
    }

    /// Kills the process, wherever its jobs have got to. It stays down until it is started.
    pub fn crash(&mut self, node: NodeId) {
        trace!(self.now, "{node} is down");
        let host = &mut self.hosts[usize::from(node.0)];
        host.life += 1;
        (host.paused, host.is_drained) = (false, false);
        host.led.clear();
        let mut process = host.process.take();
        for ((_, lane), queue) in process.iter_mut().flat_map(|process| &mut process.lanes) {
            let is_running = queue.returning.is_none() && !host.stalled.contains(lane);
            let Some(job) = queue.jobs.pop_front().filter(|_| is_running) else { continue };
            let mut drive = host.drive.state();
            (drive.fuse, drive.blown) = (Some(self.dice.scale(1, 12) as u32 - 1), false);
            drop(drive);
            job.run();
        }
        // A killed process runs no destructors.
        host.drive.state().blown = true;
        let owed = process.map(|process| process.owed);
        let mut drive = host.drive.state();
        (drive.fuse, drive.blown, drive.has_failed) = (None, false, false);
        drop(drive);

        self.forget_receipts(node);
        let Some(owed) = owed else { return };
        self.replies.extend(owed.into_keys().map(|id| (id, None)));
        if self.dice.bool() {
            self.topology.nodes().for_each(|peer| self.hint_gone(node, peer));
        }
    }

    /// A crash that also loses what was not synced, and the witnesses.
    pub fn cut_power(&mut self, node: NodeId) {
        self.crash(node);
        trace!(self.now, "{node} has lost power");
        self.perhaps_lose_unsynced_layouts(node);
        let host = &mut self.hosts[usize::from(node.0)];
        let mut groups = BTreeSet::from_iter(self.topology.groups_of(node).map(|group| group.id));
        groups.extend(host.drive.state().directories.keys());
        for group in groups {
            host.drive.state().directory(group).lose_power(&mut self.dice);
            host.doubt(group, Doubt::Rebooted);
        }
        host.drive.state().witnesses.clear();
    }

    /// Asks the node to lead nothing until it is restarted, which [`heal`](Self::heal) does.
    pub fn drain(&mut self, node: NodeId) {
        self.admin(node, Admin::Drain);
        self.host(node).is_drained = true;
    }

    /// Tells `to` that its connection to `gone` has closed, whether or not it has.
    pub fn hint_gone(&mut self, gone: NodeId, to: NodeId) {
        if gone != to && !self.network.is_cut((gone, to)) {
            let at = self.now + self.network.latency(&mut self.dice);
            self.agenda.add(at, Event::PeerGone((gone, to)));
        }
    }

    /// The node's connections are made anew, as they must be after it was resumed from a snapshot.
    pub fn reconnect(&mut self, node: NodeId) {
        self.process(node).into_iter().for_each(Process::reconnect);
    }

    /// Puts other files in the place of a replica's own, and returns those. The node must be down.
    pub fn swap_files(&mut self, node: NodeId, group: GroupId, files: Directory) -> Directory {
        trace!(self.now, "{node} gets other files for group {group}");
        self.note_harm(node, group, false);
        self.perhaps_lose_layouts(node);
        self.harmed_groups.insert(group);
        let host = self.host(node);
        assert!(!host.is_up());
        host.marks.remove(&group);
        if host.gone_back.contains_key(&group) {
            // That witness is stale, and might speak for these files with nobody to contradict it.
            host.drive.state().witnesses.remove(&group);
        }
        host.doubt(group, Doubt::Harmed);
        std::mem::replace(host.drive.state().directory(group), files)
    }

    pub fn flip_bit(&mut self, node: NodeId, group: GroupId) {
        trace!(self.now, "{node} has a bit of group {group} flipped");
        self.note_harm(node, group, true);
        self.harmed_groups.insert(group);
        let host = &mut self.hosts[usize::from(node.0)];
        host.doubt(group, Doubt::Harmed);
        host.drive.state().directory(group).rot(&mut self.dice);
    }

    pub fn pause(&mut self, node: NodeId) {
        trace!(self.now, "{node} is paused");
        let host = self.host(node);
        host.paused = host.is_up();
    }

    /// The monotonic clock does not count `unnoticed`, as when a virtual machine was suspended.
    pub fn resume(&mut self, node: NodeId, unnoticed: Duration) {
        let now = self.now;
        let host = self.host(node);
        let Some(process) = host.process.as_mut().filter(|_| host.paused) else { return };
        trace!(now, "{node} resumes");
        host.paused = false;
        let idle = now.saturating_sub(process.busy_until);
        host.clocks.offset_us -= unnoticed.min(idle).as_micros() as i64;
        process.owed.values_mut().for_each(|due| *due += idle);
        process.wake_at = Time::MAX;
        let chores = process.chores.len();
        self.schedule_chores(node, chores);
        self.turn(node);
        self.move_lanes(node);
    }

    /// Nor does the wall clock count it, until that is set right by the [healing](Self::heal).
    pub fn resume_unaware(&mut self, node: NodeId, unnoticed: Duration) {
        let now = self.now;
        let host = self.host(node);
        let Some(process) = host.process.as_ref().filter(|_| host.paused) else { return };
        let idle = now.saturating_sub(process.busy_until);
        host.clocks.jump_ms -= unnoticed.min(idle).as_millis() as i64;
        self.resume(node, unnoticed);
    }

    /// From now on, exactly these lanes make no progress.
    pub fn stall(&mut self, node: NodeId, lanes: &[Lane]) {
        trace!(self.now, "{node} has stalled lanes {lanes:?}");
        self.host(node).stalled = lanes.into();
        self.move_lanes(node);
    }

    /// Ends every fault but the harm already done to files. Nodes that are down stay down.
    pub fn heal(&mut self) {
        trace!(self.now, "everything is healed");
        self.network.heal();
        self.silenced.clear();
        (self.restart_within, self.ambush_percent) = (PROMPT_RESTART, 0);
        for node in self.topology.nodes() {
            self.expose(node);
            let host = self.host(node);
            (host.disk_delay, host.rivals, host.clocks.jump_ms) = (Duration::ZERO, 0, 0);
            let mut drive = host.drive.state();
            (drive.fuse, drive.trap, drive.full) = (None, None, false);
            drop(drive);
            if host.is_drained {
                self.crash(node);
            }
            self.stall(node, &[]);
            self.resume(node, Duration::ZERO);
        }
    }

    /// The process ends by itself: its fuse has blown, or it has met a fault. A fault that the
    /// simulator did not cause is a bug, such as a torn write taken for damage.
    pub(super) fn stop(&mut self, node: NodeId, fault: Option<Fault>) {
        trace!(self.now, "{node} stops: {fault:?}");
        let mut is_excused = false;
        if matches!(&fault, Some(Fault::Damaged(why)) if why.contains("its group's history")) {
            self.excuse_if_overruled(node);
            is_excused = self.excuse_as_former_holder(node);
            self.eras.note_files_set_aside(node);
        }
        let host = self.host(node);
        let (blown, has_failed) = {
            let drive = host.drive.state();
            (drive.blown, drive.has_failed)
        };
        let is_harmed = host.doubts.values().any(|doubt| *doubt == Doubt::Harmed);
        let cuts_power = blown && host.fuse_cuts_power;
        // A start that finds no room is tried again, which stands for its wait.
        let must_wait = host.is_up() && host.drive.state().capacity_bytes.is_some();
        match fault {
            _ if blown => {}
            Some(Fault::Io(error)) if must_wait && error.kind() == ErrorKind::StorageFull => {
                panic!("node {node} stopped for lack of room")
            }
            Some(Fault::Io(_)) if has_failed => {}
            Some(Fault::Damaged(_)) if is_harmed => {
                let led = &self.hosts[usize::from(node.0)].led;
                self.beheaded.extend(led.iter().map(|&group| (group, self.now)));
            }
            Some(Fault::Damaged(_)) if is_excused => {}
            Some(Fault::GoneBack) => assert!(self.note_exposed(node), "{node} has not gone back"),
            Some(Fault::Resumed) => assert!(host.was_resumed(), "{node} was not resumed"),
            _ => panic!("node {node} stopped for no good reason: {fault:?}"),
        }
        self.bounce(node, cuts_power);
    }

    pub(super) fn ambush(&mut self, node: NodeId) {
        trace!(self.now, "FAULT: {node} is ambushed");
        match self.dice.u32(..3) {
            0 => {
                let links = both_ways(&[node], &Vec::from_iter(self.topology.nodes()));
                self.network.clog(&links, self.now + self.dice.within(ms(2_000)));
            }
            way => self.bounce(node, way == 1),
        }
    }

    fn bounce(&mut self, node: NodeId, cuts_power: bool) {
        if cuts_power {
            self.cut_power(node);
        } else {
            self.crash(node);
        }
        let at = self.now + self.dice.span(ms(10), self.restart_within);
        self.schedule(node, at, Local::Start);
    }

    pub(super) fn move_lanes(&mut self, node: NodeId) {
        let Some(process) = self.process(node) else { return };
        for (group, lane) in process.lanes.keys().copied().collect::<Vec<_>>() {
            self.move_lane(node, group, lane);
        }
    }
}
