//! From the owner's bytes to an entry of Raft's log.
//!
//! They are packed first. Another thread can do that for a large entry, while the core
//! thread goes on. Nothing else of the owner's is proposed meanwhile, so entries keep their order. To the owner this
//! is only an entry that takes longer to come back, and that is lost with its leader like any other.

use std::collections::VecDeque;

use ledgerline_protocol::probe;
use ledgerline_protocol::work::Work;
use ledgerline_storage::{Fault, Job, Lane, Packing};

use super::Replica;
use crate::annex::Proposal;
use crate::job::Finished;
use crate::rollback::content::Draft;

/// An entry is long work if it has a byte for each so much of a turn's work. That is 31 KB as a rule, which
/// takes about as long to pack as two wake-ups do.
const TURN_WORK_PER_BYTE: Work = 64;

/// The owner's entries in this reign, until they are applied.
#[derive(Default)]
pub struct Proposals {
    drafting: Option<Drafting>,
    /// By index, so that a leader need not unpack its own entries.
    appended: VecDeque<(u64, Proposal)>,
}

impl Proposals {
    pub fn is_drafting(&self) -> bool {
        self.drafting.is_some()
    }

    /// Of the entry that is being packed, before that.
    pub fn drafted_bytes(&self) -> Option<usize> {
        self.drafting.as_ref().map(|it| it.bytes)
    }

    /// The entry at that index, which is the next to be applied, if it was kept.
    pub fn take(&mut self, index: u64) -> Option<Proposal> {
        self.appended.pop_front_if(|it| it.0 == index).map(|it| it.1)
    }
}

struct Drafting {
    /// A result that comes after this term's end is dropped.
    term: u64,
    /// Before packing.
    bytes: usize,
    packed: Option<(Proposal, Draft)>,
}

impl Replica {
    /// Whether the leader should close its batch. Few entries are under way at a time, so batches
    /// grow with the load.
    pub fn can_propose(&self) -> bool {
        !self.proposals.is_drafting() && self.can_append()
    }

    /// The entry will come back as an [`Apply`](super::Event::Apply), unless a [`Yield`](super::Event::Yield) comes first.
    pub fn propose(&mut self, entry: impl Into<Proposal>) {
        self.propose_with(entry.into(), Packing::Tight);
    }

    /// The same. The entry's size, and the group's, may call for the other packing.
    pub fn propose_with(&mut self, entry: Proposal, packing: Packing) {
        assert!(self.can_propose() && !entry.main.is_empty());
        let draft = Draft::new(&entry, packing, self.group.members.len());
        self.append(entry, draft);
    }

    /// Like [`propose`](Self::propose), but the entry may reach the log only in a later turn.
    pub fn propose_soon(&mut self, entry: Proposal) {
        self.propose_soon_with(entry, Packing::Tight);
    }

    pub fn propose_soon_with(&mut self, entry: Proposal, packing: Packing) {
        if !self.is_long_work(entry.bytes()) {
            return self.propose_with(entry, packing);
        }
        assert!(self.can_propose());
        probe!("an entry is packed on another thread");
        let (term, copies) = (self.raft.term(), self.group.members.len());
        self.proposals.drafting = Some(Drafting { term, bytes: entry.bytes(), packed: None });
        let pack = move || Ok::<_, Fault>((Draft::new(&entry, packing, copies), entry));
        let finished = move |(draft, entry)| Finished::Packed { term, entry, draft };
        self.spawn(Job::new(Lane::Pack, pack), finished);
    }

    pub(super) fn is_long_work(&self, entry_bytes: usize) -> bool {
        entry_bytes as Work * TURN_WORK_PER_BYTE > self.tuning.turn_work
    }

    pub(super) fn handle_packed(&mut self, term: u64, entry: Proposal, draft: Draft) {
        if let Some(drafting) = self.proposals.drafting.as_mut().filter(|it| it.term == term) {
            drafting.packed = Some((entry, draft));
        }
    }

    /// A handover may have begun meanwhile, or the disk have filled. The entry then waits, as the owner's next would.
    pub(super) fn propose_packed(&mut self) {
        if self.proposals.drafting.as_ref().is_some_and(|it| it.packed.is_some())
            && self.can_append()
            && let Some((entry, draft)) = self.proposals.drafting.take().and_then(|it| it.packed)
        {
            self.append(entry, draft);
        }
    }

    pub(super) fn forget_proposals(&mut self) {
        self.proposals.drafting = None;
        self.proposals.appended.clear();
        self.parcels.outbox.clear();
    }

    fn append(&mut self, entry: Proposal, draft: Draft) {
        let index = self.last_index() + 1;
        let mut entries = vec![self.leadership.author.sign(draft).into()];
        entries.extend(self.sign_parcels(index + 1));
        self.raft.propose_together(entries);
        // The owner may keep what it is given for long, and counts only its length.
        if entry.main.capacity() + entry.annex.capacity() <= 3 * entry.bytes() {
            self.proposals.appended.push_back((index, entry));
        }
    }

    fn can_append(&self) -> bool {
        self.is_serving() && self.has_room_for_entry() && self.may_append()
    }

    /// However many entries are under way.
    pub(super) fn may_append(&self) -> bool {
        self.is_serving()
            && !self.raft.is_handing_over()
            && !self.is_table_overfull()
            && !self.waits_for_merges()
            && self.budget().has_room_to_propose()
            && (!self.is_log_full() || self.is_log_pinned_by_a_parcel())
    }

    /// An entry that would only queue for the disk here had better go on growing. It may be the last one's seal.
    /// It does not wait for parcels.
    fn has_room_for_entry(&self) -> bool {
        let (parcels, last_parcels) = self.count_parcels_after(self.applied.index);
        self.last_index() - self.applied.index - parcels < self.window()
            && self.has_synced_all_but(last_parcels)
    }
}
