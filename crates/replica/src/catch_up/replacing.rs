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
//! The others may still lose their disks during the copy. So where the layout has another node for it, it first gives the
//! catalog's planner a while to *move* it there. A former holder keeps its files until its successor is whole.
//! A successor whose copy does not fit at all asks to be moved on.
//!
//! Nor does it delete anything for a copy that would not fit even then. While it waits it goes on logging,
//! and *declines* each offer, so that its source is free to merge.

use std::mem;

use ledgerline_model::Membership;

use crate::basics::Member;
use crate::catch_up::check::CheckRequest;
use crate::space::disk_space::DiskSpace;

/// A replica that waits asks for a new offer this often. It declines none until it has waited so long,
/// because the others' answers may be on their way, and the room that it has just freed may not show at once.
const PATIENCE_TICKS: u64 = 80;
/// Ten seconds, which is enough for a new leader of the catalog too. Its group has a table less meanwhile.
const MOVE_TICKS: u64 = 400;

#[derive(Default)]
pub struct Replacing {
    plan: Plan,
    /// The tick at which it was made.
    planned_at: u64,
    is_announced: bool,
    /// By member.
    has_table: [bool; Membership::MOST],
    /// By the layout, which does not say whether that node is up or has room.
    pub has_another_home: bool,
    /// Its old files, if any, are from an earlier tenure, and not worth another move.
    pub is_newcomer: bool,
    /// How long it has waited to be moved, for the present copy.
    ticks_unmoved: u64,
    reconsidered_at: u64,
}

/// A copy that does not fit as things are, and what could be deleted for it.
#[derive(Clone, Copy)]
pub struct Shortage {
    pub source: Member,
    /// Of the offer.
    pub index: u64,
    pub missing_bytes: u64,
    /// Each is `None` if there is nothing of the kind that may go.
    pub set_aside_bytes: Option<u64>,
    pub table_bytes: Option<u64>,
    /// Both of those, and what the log can spare.
    pub deletable_bytes: u64,
    /// Too few of the others have just said that they keep a table.
    pub lacks_keepers: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Plan {
    #[default]
    Fetch,
    AwaitKeepers,
    AwaitMove,
    AwaitCheck {
        source: Member,
        request: CheckRequest,
    },
    /// Until the disk grows, or the source's table shrinks.
    AwaitRoom,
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
        matches!(self.plan, Plan::AwaitKeepers | Plan::AwaitMove | Plan::AwaitRoom)
    }

    pub fn wants_to_move(&self, tick: u64) -> bool {
        self.has_another_home
            && match self.plan {
                // A large table takes long to check, and a move is still the better way.
                Plan::AwaitMove | Plan::AwaitCheck { .. } => !self.is_newcomer,
                // The room that it was moved for may have gone since.
                Plan::AwaitRoom => self.is_newcomer && self.has_waited(tick),
                Plan::Fetch | Plan::AwaitKeepers => false,
            }
    }

    pub fn note_no_copy(&mut self) {
        self.ticks_unmoved = 0;
    }

    pub fn is_offer_due(&self, tick: u64, within_ticks: u32) -> bool {
        !self.is_waiting() || tick % PATIENCE_TICKS < within_ticks.into()
    }

    pub fn has_table(&self, peer: Member) -> bool {
        self.has_table[peer.0]
    }

    pub fn has_waited(&self, tick: u64) -> bool {
        self.is_waiting() && tick >= self.planned_at + PATIENCE_TICKS
    }

    pub fn awaited_check(&self) -> Option<(Member, CheckRequest)> {
        let Plan::AwaitCheck { source, request } = self.plan else { return None };
        Some((source, request))
    }

    /// Returns whether the plan has changed.
    pub fn reconsider(
        &mut self,
        shortage: Option<Shortage>,
        room: &DiskSpace,
        tick: u64,
        rng: &mut fastrand::Rng,
    ) -> bool {
        let ticks = tick - mem::replace(&mut self.reconsidered_at, tick);
        self.ticks_unmoved += if self.plan == Plan::AwaitMove { ticks } else { 0 };
        let plan = self.plan_for(shortage, room, rng);
        let has_changed = plan != self.plan;
        if has_changed {
            (self.plan, self.planned_at, self.is_announced) = (plan, tick, false);
        }
        has_changed
    }

    /// Whether that check is all that a deletion waits for, as things are now.
    pub fn hangs_on(
        &self,
        (source, request): (Member, CheckRequest),
        shortage: Option<Shortage>,
        room: &DiskSpace,
        rng: &mut fastrand::Rng,
    ) -> bool {
        self.plan_for(shortage, room, rng) == Plan::AwaitCheck { source, request }
    }

    /// The room that has been freed may not show at once.
    pub fn note_deletion(&mut self, tick: u64) {
        (self.plan, self.planned_at) = (Plan::AwaitRoom, tick);
    }

    /// Tells the operator, once, of a wait that has lasted.
    pub fn announce(&mut self, group: &str, tick: u64) {
        if !self.has_waited(tick) || mem::replace(&mut self.is_announced, true) {
            return;
        }
        match self.plan {
            Plan::Fetch | Plan::AwaitCheck { .. } => {}
            Plan::AwaitKeepers => tracing::warn!(
                group,
                "a copy does not fit beside the old files, which stay until a majority of the others have a table"
            ),
            Plan::AwaitMove => tracing::warn!(
                group,
                "a copy does not fit beside the old files, which stay for some seconds in case another node has room"
            ),
            Plan::AwaitRoom => {
                tracing::error!(group, "a copy of the table does not fit on this disk")
            }
        }
    }

    fn plan_for(
        &self,
        shortage: Option<Shortage>,
        room: &DiskSpace,
        rng: &mut fastrand::Rng,
    ) -> Plan {
        let Some(shortage) = shortage else { return Plan::Fetch };
        let Shortage { source, index, missing_bytes, deletable_bytes, table_bytes, .. } = shortage;
        // It gives up no table for one that would leave it short, and so in need of another copy.
        let would_be_short =
            table_bytes.is_some() && !room.fits_after(missing_bytes, deletable_bytes);
        if missing_bytes > room.for_catching_up(deletable_bytes) || would_be_short {
            return Plan::AwaitRoom;
        }
        let fits_as_it_is = missing_bytes <= room.for_catching_up(0);
        match self.plan {
            _ if shortage.set_aside_bytes.or(table_bytes).is_none() => Plan::Fetch,
            _ if shortage.lacks_keepers && fits_as_it_is => Plan::Fetch,
            _ if shortage.lacks_keepers => Plan::AwaitKeepers,
            same @ Plan::AwaitCheck { source: asked, .. } if asked == source => same,
            _ if self.has_another_home && !self.is_newcomer && self.ticks_unmoved < MOVE_TICKS => {
                Plan::AwaitMove
            }
            _ => Plan::AwaitCheck { source, request: CheckRequest { nonce: rng.u64(..), index } },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::room;

    /// An old table of 500 MiB is in the way.
    fn shortage(missing_mib: u64, lacks_keepers: bool) -> Option<Shortage> {
        Some(Shortage {
            source: Member(1),
            index: 9,
            missing_bytes: missing_mib << 20,
            set_aside_bytes: None,
            table_bytes: Some(500 << 20),
            deletable_bytes: 500 << 20,
            lacks_keepers,
        })
    }

    #[test]
    fn a_table_goes_only_if_others_keep_one_and_the_copy_then_fits_with_the_reserve() {
        let plan = |shortage| {
            Replacing::default().plan_for(shortage, &room(300), &mut fastrand::Rng::with_seed(0))
        };
        assert!(matches!(plan(shortage(700, false)), Plan::AwaitCheck { .. }));
        assert_eq!(plan(shortage(701, false)), Plan::AwaitRoom);
        assert_eq!(plan(shortage(251, true)), Plan::AwaitKeepers);
        assert_eq!(plan(shortage(250, true)), Plan::Fetch, "it may take half of the reserve");
        assert_eq!(plan(None), Plan::Fetch);
    }

    #[test]
    fn it_waits_to_be_moved_once_for_each_copy_however_often_its_offer_lapses() {
        let mut replacing = Replacing { has_another_home: true, ..Replacing::default() };
        let (room, rng) = (room(300), &mut fastrand::Rng::with_seed(0));
        for start in [0, 10 * MOVE_TICKS] {
            let gave_up = (0..2 * MOVE_TICKS).find(|tick| {
                let shortage = shortage(600, false).filter(|_| tick % 10 > 0);
                replacing.reconsider(shortage, &room, start + tick, rng);
                assert_eq!(replacing.wants_to_move(start + tick), shortage.is_some());
                replacing.awaited_check().is_some()
            });
            assert!(gave_up > Some(MOVE_TICKS));
            replacing.note_no_copy();
        }
    }

    #[test]
    fn a_check_counts_only_if_the_keepers_have_been_there_ever_since_it_was_asked_for() {
        let (mut replacing, room, rng) =
            (Replacing::default(), room(300), &mut fastrand::Rng::with_seed(0));
        let (kept, unkept) = (shortage(600, false), shortage(600, true));
        assert_eq!([0, 1].map(|tick| replacing.reconsider(kept, &room, tick, rng)), [true, false]);
        let check = replacing.awaited_check().unwrap();
        assert_eq!(
            [kept, unkept].map(|it| replacing.hangs_on(check, it, &room, rng)),
            [true, false]
        );

        replacing.reconsider(unkept, &room, 2, rng);
        assert_eq!([1, 2].map(|it| replacing.has_waited(PATIENCE_TICKS + it)), [false, true]);
        replacing.reconsider(kept, &room, 3, rng);
        assert!(!replacing.hangs_on(check, kept, &room, rng));
    }
}
