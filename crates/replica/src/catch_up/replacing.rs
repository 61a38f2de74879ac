//! What a hollow replica does if a copy would not fit beside the files that it is going to replace.
//!
//! It must delete those first, and until the copy is complete they may turn out to have been the last good
//! copy of something. So it deletes them only when both of these hold:
//!
//! - A majority of the group, without this replica, has just said that it *keeps* a table. For its own
//!   table to go, those must be whole. For what it has set aside, which is damaged or incomplete, an old
//!   table counts too. So when two need room, the one with the worse files goes first, and the other waits.
//! - Since then, its source has *checked* all that it offers, by reading each file by its name, and from the device.
//!
//! Nor does it delete anything for a copy that would not fit even then. While it waits it goes on logging,
//! and *declines* each offer, so that its source is free to merge.

use std::{collections::BTreeSet, mem, sync::Arc};

use ledgerline_model::Membership;
use ledgerline_protocol::probe;
use ledgerline_storage::table::{Run, RunInfo, Verification};
use ledgerline_storage::{Disk, Fault, Job, Lane};
use serde::{Deserialize, Serialize};

use crate::catch_up::transfer::SILENCE_TICKS;
use crate::message::Message;
use crate::{Finished, Member, Replica};

/// One job of a check reads this many chunks, so that the lane is soon free for other peers.
const CHECKED_CHUNKS: usize = 32;
/// A replica that waits asks for a new offer this often. It declines none until it has waited so long,
/// because the others' answers may be on their way, and the room that it has just freed may not show at once.
const PATIENCE_TICKS: u64 = 80;

#[derive(Default)]
pub struct Replacing {
    plan: Plan,
    /// The tick at which it was made.
    planned_at: u64,
    is_announced: bool,
    /// By member.
    has_table: [bool; Membership::MOST],
    checkers: [Checker; Membership::MOST],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Plan {
    #[default]
    Fetch,
    AwaitKeepers,
    AwaitCheck {
        source: Member,
        request: CheckRequest,
    },
    /// Until the disk grows, or the source's table shrinks.
    AwaitRoom,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckRequest {
    /// A check that was made for an earlier request may be out of date.
    nonce: u64,
    /// Any checkpoint at or after this will do.
    index: u64,
}

/// A source's reading of the runs that it offers. It outlives an offer, because under load there may be a
/// new one more often than the table can be read.
pub struct Check {
    peer: Member,
    request: CheckRequest,
    /// The names of those that have been found intact.
    good: BTreeSet<u64>,
    unfinished: Option<Verification>,
    /// The file of this name is not the run, or not intact. That is no damage if the run has left the table.
    failure: Option<(RunInfo, Fault)>,
}

#[derive(Default)]
enum Checker {
    #[default]
    Unasked,
    Paused(Box<Check>),
    /// A job has the [`Check`].
    Reading,
}

impl Replacing {
    pub fn note_peer(&mut self, peer: Member, has_table: bool) {
        self.has_table[peer.0] = has_table;
    }

    pub fn may_fetch(&self) -> bool {
        self.plan == Plan::Fetch
    }

    pub fn awaits_room(&self) -> bool {
        self.plan == Plan::AwaitRoom
    }

    /// Whether an offer would only be declined.
    pub fn is_waiting(&self) -> bool {
        matches!(self.plan, Plan::AwaitKeepers | Plan::AwaitRoom)
    }

    pub fn is_offer_due(&self, tick: u64, within_ticks: u32) -> bool {
        !self.is_waiting() || tick % PATIENCE_TICKS < within_ticks.into()
    }
}

impl Check {
    /// With each run comes whether the table has it. If not, it has no name, and lasts only as long as the offer.
    fn advance(
        &mut self,
        disk: &dyn Disk,
        unread: &[(Arc<Run>, bool)],
        most_bytes: usize,
    ) -> Result<(), Fault> {
        let mut left = most_bytes;
        for (run, is_named) in unread {
            let unfinished = self.unfinished.take().filter(|it| it.run() == run.info);
            let mut verification = unfinished.unwrap_or_else(|| Verification::of(run.info));
            if !is_named {
                verification.advance(run, left)?;
            } else if let Err(fault) =
                Run::open(disk, run.info).and_then(|it| verification.advance(&it, left))
            {
                self.failure = Some((run.info, fault));
                break;
            }
            if verification.is_complete() {
                self.good.insert(run.info.name);
            } else {
                self.unfinished = Some(verification);
            }
            left = left.saturating_sub(run.info.bytes as usize);
            if left == 0 {
                break;
            }
        }
        Ok(())
    }
}

impl Replica {
    /// To be called for each new offer, and each time that the free space has been read.
    pub(crate) fn make_room_for_copy(&mut self) {
        let (before, plan) = (self.replacing.plan, self.plan_for_copy());
        if plan != before {
            (self.replacing.plan, self.replacing.planned_at) = (plan, self.ticks);
            self.replacing.is_announced = false;
            self.continue_download();
        }
        if self.has_waited() && !mem::replace(&mut self.replacing.is_announced, true) {
            self.announce_plan();
        }
        if plan != Plan::Fetch {
            self.peers().for_each(|peer| self.send(peer, Message::WhoKeeps));
        }
        if let Plan::AwaitCheck { source, request } = plan {
            self.send(source, Message::Check(request));
        }
    }

    pub(crate) fn decline_if_waiting(&mut self) {
        if self.has_waited() {
            let is_too_large = self.replacing.awaits_room();
            self.send(self.transfers.source, Message::Decline { is_too_large });
        }
    }

    pub(crate) fn handle_check(&mut self, from: Member, request: CheckRequest) {
        if self.transfers.upload(from).is_none_or(|it| it.position().index < request.index) {
            self.handle_want(from, request.index);
        }
        let Some(upload) = self.transfers.upload(from) else { return };
        upload.idle_ticks = 0;
        let check = match mem::replace(&mut self.replacing.checkers[from.0], Checker::Reading) {
            Checker::Reading => return,
            Checker::Paused(check) if check.request == request => check,
            _ => Box::new(Check {
                peer: from,
                request,
                good: BTreeSet::new(),
                unfinished: None,
                failure: None,
            }),
        };
        self.continue_check(check);
    }

    pub(crate) fn handle_checked(&mut self, mut check: Box<Check>) -> Result<(), Fault> {
        if let Some((info, fault)) = check.failure.take() {
            self.blame_run(info, fault)?;
        }
        self.continue_check(check);
        Ok(())
    }

    fn continue_check(&mut self, mut check: Box<Check>) {
        let (peer, request) = (check.peer, check.request);
        let upload = self.transfers.upload(peer).filter(|it| it.position().index >= request.index);
        let is_unread = |run: &&Arc<Run>| !check.good.contains(&run.info.name);
        let unread =
            upload.map(|it| Vec::from_iter(it.checkpoint.runs.iter().filter(is_unread).cloned()));
        if let Some(unread) = &unread {
            self.send(peer, Message::Checking { request, is_done: unread.is_empty() });
        }
        let Some(unread) = unread.filter(|runs| !runs.is_empty()) else {
            self.replacing.checkers[peer.0] = Checker::Paused(check);
            return;
        };
        let bytes = CHECKED_CHUNKS * self.tuning.chunk_bytes;
        let named =
            BTreeSet::from_iter(self.table.runs().map(|run| (run.info.name, run.info.hash)));
        let is_named = |run: &Run| named.contains(&(run.info.name, run.info.hash));
        let unread = Vec::from_iter(unread.iter().map(|run| (run.clone(), is_named(run))));
        let disk = self.disk.clone();
        let read =
            Job::new(Lane::Copy, move || check.advance(&*disk, &unread, bytes).map(|()| check));
        self.spawn(read, Finished::Checked);
    }

    pub(crate) fn handle_checking(&mut self, source: Member, request: CheckRequest, is_done: bool) {
        if self.plan_for_copy() != (Plan::AwaitCheck { source, request }) {
            return;
        }
        self.transfers.note_sign_of_life();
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
        (self.replacing.plan, self.replacing.planned_at) = (Plan::AwaitRoom, self.ticks);
    }

    /// Whether its copy and so much more would leave it short, even if it deleted all that it may.
    pub(crate) fn lacks_room_for_copy(&self, slack_bytes: u64) -> bool {
        let bytes = self.room.copy_bytes + slack_bytes;
        self.room.copy_bytes > 0
            && !self.room.fits(bytes)
            && !self.room.fits_after(bytes, self.deletable_bytes())
    }

    fn deletable_bytes(&self) -> u64 {
        let table = self.replaceable_bytes().filter(|_| self.set_aside.is_settled());
        self.set_aside.removable_bytes().unwrap_or(0)
            + table.unwrap_or(0)
            + self.surplus_log_bytes()
    }

    fn has_waited(&self) -> bool {
        self.replacing.is_waiting() && self.ticks >= self.replacing.planned_at + PATIENCE_TICKS
    }

    fn plan_for_copy(&mut self) -> Plan {
        let Some((missing, index)) = self.missing_bytes().filter(|_| self.is_copying()) else {
            return Plan::Fetch;
        };
        if missing == 0 || self.room.fits(missing) {
            return Plan::Fetch;
        }
        let set_aside = self.set_aside.removable_bytes();
        let table = self.replaceable_bytes().filter(|_| self.set_aside.is_settled());
        let deletable = self.deletable_bytes();
        let fits_as_it_is = missing <= self.room.for_catching_up(0);
        // It gives up no table for one that would leave it short, and so in need of another copy.
        let would_be_short = table.is_some() && !self.room.fits_after(missing, deletable);
        if missing > self.room.for_catching_up(deletable) || would_be_short {
            return Plan::AwaitRoom;
        }
        if set_aside.or(table).is_none() {
            return Plan::Fetch;
        }
        let keeps = |peer: &Member| {
            let link = &self.links[peer.0];
            let has_old_table = set_aside.is_some() && self.replacing.has_table[peer.0];
            // Until the group has served, they may all be from a backup.
            self.is_in_use
                && link.silent_ticks < SILENCE_TICKS
                && (link.applied_index > Some(self.applied.index) || has_old_table)
        };
        let source = self.transfers.source;
        match self.replacing.plan {
            _ if self.peers().filter(keeps).count() < self.group.members.majority() => {
                if fits_as_it_is {
                    Plan::Fetch
                } else {
                    Plan::AwaitKeepers
                }
            }
            same @ Plan::AwaitCheck { source: asked, .. } if asked == source => same,
            _ => Plan::AwaitCheck {
                source,
                request: CheckRequest { nonce: self.rng.u64(..), index },
            },
        }
    }

    fn announce_plan(&self) {
        let group = &self.group.name;
        match self.replacing.plan {
            Plan::Fetch | Plan::AwaitCheck { .. } => {}
            Plan::AwaitKeepers => tracing::warn!(
                group,
                "a copy does not fit beside the old files, which stay until a majority of the others have a table"
            ),
            Plan::AwaitRoom => {
                tracing::error!(group, "a copy of the table does not fit on this disk")
            }
        }
    }
}
