//! Makes room for a copy, and checks what is offered to a peer that must. See [`crate::catch_up::replacing`].

use ledgerline_model::Topology;
use ledgerline_model::layout::{ClusterVersion, Homes, Zones};
use ledgerline_protocol::probe;
use ledgerline_storage::Fault;

use super::Replica;
use crate::basics::Member;
use crate::catch_up::check::{Check, CheckRequest};
use crate::catch_up::pacing::SILENCE_TICKS;
use crate::catch_up::replacing::Shortage;
use crate::job::Finished;
use crate::message::Message;

impl Replica {
    /// To be called for each layout.
    pub fn look_for_another_home(&mut self, topology: &Topology) {
        let homes = || Homes::new(topology, |_| true);
        self.replacing.is_newcomer = self.group.tenure(self.me.0).is_new;
        self.replacing.has_another_home = topology.layout().versions.active
            >= ClusterVersion::CRAMPED_REPLICAS
            && !homes().best_first(&self.group, self.me.0, Zones::NoWorse).is_empty();
    }

    /// The room that a successor would need, if this replica would rather be moved than copy a table here.
    pub fn cramped_bytes(&self) -> Option<u64> {
        let offered = self
            .download
            .offered_bytes()
            .filter(|_| self.replacing.wants_to_move(self.time.ticks()))?;
        Some(offered + self.log_bytes_for(0))
    }

    /// To be called for each new offer, and each time that the free space has been read.
    pub(super) fn make_room_for_copy(&mut self) {
        if self.is_whole() {
            self.replacing.note_no_copy();
        }
        if self.replacing.reconsider(self.shortage(), &self.room, self.time.ticks(), &mut self.rng)
        {
            self.continue_download();
        }
        self.replacing.announce(&self.group.name, self.time.ticks());
        if !self.replacing.may_fetch() {
            self.peers().for_each(|peer| self.send(peer, Message::WhoKeeps));
        }
        if let Some((source, request)) = self.replacing.awaited_check() {
            self.send(source, Message::Check(request));
        }
    }

    pub(super) fn decline_if_waiting(&mut self) {
        if self.replacing.has_waited(self.time.ticks()) {
            let is_too_large = self.replacing.awaits_room();
            self.send(self.download.source(), Message::Decline { is_too_large });
        }
    }

    pub(super) fn handle_check(&mut self, from: Member, request: CheckRequest) {
        if self.uploads.offered(from, request.index).is_none() {
            self.handle_want(from, request.index);
        }
        if self.uploads.renew(from)
            && let Some(check) = self.checks.take(from, request)
        {
            self.continue_check(check);
        }
    }

    pub(super) fn handle_checked(&mut self, mut check: Box<Check>) -> Result<(), Fault> {
        check.blame(&self.table)?;
        self.continue_check(check);
        Ok(())
    }

    fn continue_check(&mut self, check: Box<Check>) {
        let (peer, request) = check.asker();
        let (offered, disk) = (self.uploads.offered(peer, request.index), self.disk.clone());
        let read = self.checks.advance(check, offered, &self.table, disk, self.tuning.chunk_bytes);
        if offered.is_some() {
            self.send(peer, Message::Checking { request, is_done: read.is_none() });
        }
        if let Some(read) = read {
            self.spawn(read, Finished::Checked);
        }
    }

    pub(super) fn handle_checking(&mut self, source: Member, request: CheckRequest, is_done: bool) {
        if !self.replacing.hangs_on((source, request), self.shortage(), &self.room, &mut self.rng) {
            return;
        }
        self.download.note_sign_of_life();
        if !is_done {
            return;
        }
        let group = &self.group.name;
        if self.set_aside.removable_bytes().is_some() {
            tracing::warn!(group, "deleting what was set aside, to make room for a copy");
            self.remove_set_aside();
        } else {
            probe!("a hollow replica gives up its table to make room");
            tracing::warn!(group, "deleting the old table to make room for a copy");
            self.give_up_table();
        }
        self.replacing.note_deletion(self.time.ticks());
    }

    pub(super) fn deletable_bytes(&self) -> u64 {
        self.set_aside.removable_bytes().unwrap_or(0)
            + self.replaceable_bytes().unwrap_or(0)
            + self.surplus_log_bytes()
    }

    fn shortage(&self) -> Option<Shortage> {
        let (missing_bytes, index) = self.download.missing_bytes(&self.table)?;
        if !self.is_copying() || missing_bytes == 0 || self.room.fits(missing_bytes) {
            return None;
        }
        let set_aside_bytes = self.set_aside.removable_bytes();
        let keeps = |peer: &Member| {
            let link = &self.links[peer.0];
            let has_old_table = set_aside_bytes.is_some() && self.replacing.has_table(*peer);
            // Until the group has served, they may all be from a backup.
            self.is_in_use()
                && link.silent_ticks < SILENCE_TICKS
                && (link.applied_index > Some(self.applied.index) || has_old_table)
        };
        Some(Shortage {
            source: self.download.source(),
            index,
            missing_bytes,
            set_aside_bytes,
            table_bytes: self.replaceable_bytes(),
            deletable_bytes: self.deletable_bytes(),
            lacks_keepers: !self
                .group
                .members
                .quorums()
                .replicates(self.peers().filter(keeps).count()),
        })
    }

    fn replaceable_bytes(&self) -> Option<u64> {
        self.download.replaceable_bytes(&self.table).filter(|_| self.set_aside.is_settled())
    }
}
