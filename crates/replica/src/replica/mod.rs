//! [`Replica`], which joins the parts: it shows each what it needs of the others, and sends and spawns what they ask for.
//!
//! - `open`, `turn`, `time` and `status`: its life, as its owner sees it;
//! - `envelopes`, `candidacy`, `leadership`, `own_sync`, `callers` and `large_entry`: agreeing on the log;
//! - `parcels` and `gathering`: logging quarters of the owner's bytes, and getting them back;
//! - `persist`, `checkpoint`, `fetches` and `scrub`: writing and reading its disk;
//! - `space` and `log_files`: as that fills;
//! - `hollow`, `missed_log`, `transfer`, `replacing` and `backfill`: catching up;
//! - `guarding`, `rollback`, `rejoin`, `refounding` and `quarantine`: old and empty disks.
//!
//! An entry's way from a proposal to its owner is in `proposing`, `turn` and `persist`.

mod backfill;
pub mod callers;
mod candidacy;
mod checkpoint;
mod envelopes;
pub mod fetches;
mod first_copy;
mod gathering;
mod guarding;
mod hollow;
mod large_entry;
mod leadership;
mod log_files;
mod missed_log;
mod open;
mod own_sync;
mod parcels;
mod persist;
mod proposing;
mod quarantine;
pub mod refounding;
mod rejoin;
mod replacing;
mod rollback;
mod scrub;
mod space;
mod status;
mod time;
mod transfer;
mod turn;
mod value_log;

use std::{io, sync::Arc};

use bytes::Bytes;
use ledgerline_model::layout::ClusterVersion;
use ledgerline_model::status::StorageStats;
use ledgerline_model::{Group, GroupId, NodeId, Term, Timestamp, Topology};
use ledgerline_protocol::Tuning;
use ledgerline_storage::{Disk, Fault, Job, Log, Table, directory};

use self::checkpoint::Checkpoints;
use self::fetches::Reading;
use self::leadership::Leadership;
use self::own_sync::OwnSyncs;
use self::persist::Persistence;
use self::proposing::Proposals;
use self::refounding::Refounder;
use self::time::Time;
use self::turn::Stint;
use crate::annex::Annex;
use crate::basics::{Chore, EntryId, Member, Position};
use crate::bundling::Bundling;
use crate::catch_up::archiving::Archiving;
use crate::catch_up::check::Checks;
use crate::catch_up::gap::Gap;
use crate::catch_up::replacing::Replacing;
use crate::catch_up::transfer::Download;
use crate::catch_up::uploads::Uploads;
use crate::consensus::effort::Effort;
use crate::consensus::pulse::Pulse;
use crate::consensus::raft::Raft;
use crate::durable::scrub::Scrub;
use crate::guard::{Act, Evidence, Guard};
use crate::job::{Done, Finished};
use crate::lending::{Lender, backfill::Backfill};
use crate::link::Link;
use crate::message::Envelope;
use crate::parcels::Parcels;
use crate::rollback::content;
use crate::rollback::losses::Losses;
use crate::rollback::quarantine::Quarantine;
use crate::space::ballast::Ballast;
use crate::space::disk_space::DiskSpace;
use crate::space::log_files::Rewriting;

/// How many entries, and how many rounds of confirmation, may be under way at once.
const WINDOW: u64 = 3;

pub struct Replica {
    group: Group,
    me: Member,
    tuning: Tuning,
    rng: fastrand::Rng,
    time: Time,
    pulse: Pulse,
    effort: Effort,

    raft: Raft,
    disk: Arc<dyn Disk>,
    log: Log,
    table: Table,
    /// The last entry handed to the owner.
    applied: Position,
    stint: Stint,
    proposals: Proposals,
    parcels: Parcels,

    /// By member. This replica's own is not used.
    links: Vec<Link>,
    guard: Guard,
    losses: Losses,
    persistence: Persistence,
    own_syncs: OwnSyncs,
    bundling: Bundling,
    checkpoints: Checkpoints,
    archiving: Archiving,
    /// A hollow replica has one, unless it has settled for a copy of the table.
    gap: Option<Gap>,
    download: Download,
    uploads: Uploads,
    checks: Checks,
    replacing: Replacing,
    leadership: Leadership,
    room: DiskSpace,
    ballast: Ballast,
    rewriting: Rewriting,
    scrub: Scrub,
    set_aside: Quarantine,

    pub lender: Lender,
    backfill: Backfill,
    reading: Reading,
    /// See [`Self::take_digest`].
    digest: Option<(u64, u64)>,
    output: Output,
    stats: StorageStats,
}

/// What the owner must do next. Its replicated state changes through these and in no other way.
pub enum Event {
    /// The table is now a checkpoint's, and this is the state that was saved with it.
    Restore(Bytes),
    /// The next replicated entry, and the term of the leader that proposed it.
    Apply(Term, Bytes, Option<Annex>),
    /// This replica leads, and every entry of an earlier term has been applied.
    Lead(Term),
    /// It no longer does. Whatever the owner kept as leader must go.
    Yield,
    /// Call [`Replica::checkpoint`] or [`Replica::begin_checkpoint`] now.
    CheckpointDue,
}

#[derive(Default)]
pub struct Output {
    pub messages: Vec<(NodeId, Envelope)>,
    pub jobs: Vec<Job<Done>>,
}

impl Replica {
    /// Whether a leader sends heartbeats in this turn, so that its followers wake in any case.
    pub fn is_about_to_beat(&self) -> bool {
        self.pulse.is_about_to_beat(self.time.now())
    }

    /// The owner has timers of its own running, and needs a turn at every tick for a while.
    pub fn stay_awake(&mut self) {
        self.pulse.rouse();
    }

    /// A later layout, in which this node has the same tenure.
    pub fn set_layout(&mut self, topology: &Topology) {
        let group = topology.group(self.group.id);
        self.group = group.clone();
        self.tell_guard_of(topology);
        self.observe(Evidence::Tenures(group.into()));
    }

    fn tell_guard_of(&mut self, topology: &Topology) {
        let layout = topology.layout();
        self.guard.set_old_disks(layout.old_disks_of(&self.group));
        self.guard.allow_first_copies(layout.versions.active >= ClusterVersion::FIRST_COPIES);
        self.guard.allow_disputes_at(layout.versions.active);
        self.guard.detector_mut().allow_taking_back_at(layout.versions.active);
    }

    pub fn tenure(&self) -> Timestamp {
        self.group.tenure(self.me.0).since
    }

    /// Another node has been given its member. It must be dropped at once, with all that it has yet to say.
    pub fn has_successor(&self) -> bool {
        self.guard.has_successor(&self.view())
    }

    pub fn refounder(&mut self) -> Refounder<'_> {
        Refounder(self)
    }

    pub fn has_table(&self) -> bool {
        self.checkpoints.has_table()
    }

    /// A replica that serves has one. Of any other, ask first: no rows would pass for an answer.
    pub fn table(&self) -> &Table {
        assert!(self.has_table(), "a table that was given up is never read");
        &self.table
    }

    /// What the log leaves unused of its share of memory. It needs all of that only while a peer is rebuilt.
    pub fn spare_log_bytes(&self) -> usize {
        self.tuning.log_bytes.saturating_sub(self.raft.store().bytes())
    }

    /// For applying entries, and for a leader's rows that are ahead of the log.
    pub fn table_mut(&mut self) -> &mut Table {
        &mut self.table
    }

    /// Runs a job of the owner's, which leaves its result where the owner will look.
    pub fn run(&mut self, job: Job<Result<(), Fault>>) {
        self.spawn(job, |()| Finished::Chore);
    }

    /// Runs a job that hashes the table and the owner's state as they are now.
    pub fn begin_digest(&mut self, job: Job<Result<u64, Fault>>) {
        let applied_index = self.applied.index;
        self.spawn(job, move |digest| Finished::Digest { applied_index, digest });
    }

    /// The applied index at which a digest began, and the digest, once it is done.
    pub fn take_digest(&mut self) -> Option<(u64, u64)> {
        self.digest.take()
    }

    /// If a read has met damage, has the next start rebuild the disk from the other replicas.
    pub fn condemn_if_damaged(&self) -> io::Result<()> {
        if self.table.is_damaged() { directory::condemn(&*self.disk) } else { Ok(()) }
    }

    pub fn group(&self) -> GroupId {
        self.group.id
    }

    pub fn last_index(&self) -> u64 {
        self.raft.log().last_index()
    }

    pub fn last_term(&self) -> Term {
        Term(self.raft.store().end().term)
    }

    /// The last entry that is known to be replicated, synced here or not.
    pub fn committed_index(&self) -> u64 {
        self.raft.log().committed()
    }

    /// It tells apart two entries that a leader has logged at one index, before and after it was resumed.
    pub fn checksum_at(&self, index: u64) -> Option<u32> {
        let unstored = self.raft.log().unstable_entries().iter().find(|it| it.index == index);
        let id = unstored.map(EntryId::of).or_else(|| self.raft.store().entry_id(index));
        id.map(|it| it.checksum)
    }

    /// How far [`Self::unapplied_after`] sees. Entries that have arrived in this turn may lie beyond.
    pub fn stored_end(&self) -> (Term, u64) {
        (self.last_term(), self.raft.store().end().index)
    }

    /// The owner's entries beyond that index that are not applied, and may never be. The last comes first, and none has its annex.
    pub fn unapplied_after(&self, index: u64) -> impl Iterator<Item = Vec<u8>> {
        let entries = self.raft.store();
        let unapplied = (self.applied.index.max(index) + 1..=entries.end().index).rev();
        unapplied.map_while(|it| entries.entry(it)).filter_map(|it| content::owners(&it.data))
    }

    pub fn applied_index(&self) -> u64 {
        self.applied.index
    }

    pub fn applied_term(&self) -> Term {
        Term(self.applied.term)
    }

    /// This replica has voted in no later term. `None` while it cannot be sure of that.
    pub fn term(&self) -> Option<Term> {
        self.may(Act::TakePart).then_some(Term(self.raft.term()))
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.raft.leader().map(|member| self.group.members[member.0])
    }

    /// It changes whenever this replica hears from a peer that has started again.
    pub fn peers_lives(&self) -> u64 {
        self.links.iter().fold(0, |lives, link| lives ^ link.their_incarnation())
    }

    /// The last entry that is known to be replicated, and is synced here. Raft takes it for applied.
    fn replicated_index(&self) -> u64 {
        self.raft.log().applied()
    }

    fn peers(&self) -> impl Iterator<Item = Member> + Clone + use<> {
        self.me.others(self.group.members.len())
    }

    fn member_of(&self, node: NodeId) -> Option<Member> {
        self.group.member_of(node).map(Member)
    }

    fn spawn<T: 'static, E: Into<Fault> + 'static>(
        &mut self,
        job: Job<Result<T, E>>,
        finished: impl FnOnce(T) -> Finished + Send + 'static,
    ) {
        let done = |result: Result<T, E>| Done {
            result: result.map(finished).map_err(Into::into),
            took: None,
        };
        self.output.jobs.push(job.map(done));
    }

    fn spawn_chores(&mut self, chores: impl IntoIterator<Item = Chore>) {
        chores.into_iter().for_each(|chore| self.spawn(chore, |()| Finished::Chore));
    }
}
