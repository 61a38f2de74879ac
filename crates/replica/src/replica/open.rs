//! Puts a replica together from what its disk holds.

use std::sync::Arc;

use ledgerline_model::status::StorageStats;
use ledgerline_model::{GroupId, GroupKind, NodeId, Term, Topology};
use ledgerline_protocol::{Moment, Tuning};
use ledgerline_storage::{Archive, Disk, Fault, Provenance, SegmentSpec, table::Mark, tenure};

use super::checkpoint::Checkpoints;
use super::fetches::Reading;
use super::leadership::Leadership;
use super::own_sync::OwnSyncs;
use super::persist::Persistence;
use super::proposing::Proposals;
use super::time::Time;
use super::turn::Stint;
use super::{Output, Replica};
use crate::basics::Member;
use crate::bundling::Bundling;
use crate::catch_up::archiving::Archiving;
use crate::catch_up::check::Checks;
use crate::catch_up::gap::Gap;
use crate::catch_up::replacing::Replacing;
use crate::catch_up::transfer::Download;
use crate::catch_up::uploads::Uploads;
use crate::consensus::effort::Effort;
use crate::consensus::election::ElectionTimer;
use crate::consensus::pulse::Pulse;
use crate::consensus::raft::Raft;
use crate::durable::recovery::recover;
use crate::guard::{Evidence, Found, Guard, Standing};
use crate::lending::Lender;
use crate::lending::trail::Trail;
use crate::link::Link;
use crate::parcels::Parcels;
use crate::rollback::losses::Losses;
use crate::space::ballast::Ballast;
use crate::space::disk_space::DiskSpace;
use crate::space::log_files::Rewriting;

impl Replica {
    /// Recovers from `disk`. `seed` must differ on every start.
    pub fn open(
        topology: &Topology,
        group: GroupId,
        node: NodeId,
        disk: Arc<dyn Disk>,
        tuning: Tuning,
        seed: u64,
        now: Moment,
    ) -> Result<Self, Fault> {
        let group = topology.group(group).clone();
        let me = Member(group.member_of(node).expect("a member"));
        let owner = topology.describe_replica(&group, node);
        let mut rng = fastrand::Rng::with_seed(seed);
        // Buyers wait for every sync of a decision group. Of a shard's they wait only for tallies, which get zeros as they go.
        let is_filled = matches!(group.kind, GroupKind::Decision);
        let spec = SegmentSpec { bytes: tuning.segment_bytes, is_filled };
        let mark = Mark::of_seat(topology.fingerprint(), &group.name, me.0);
        let mark = mark.in_a_cluster_since(topology.file().first_version);
        let mut found = recover(&disk, &owner, mark, &tuning, spec, &mut rng)?;
        if found.tenures.of(me) < group.tenure(me.0).since {
            // Inherited files have the former holder's, which the first messages would give out as this tenure's.
            found.marks.forget_generation(me);
        }
        let size = group.members.len();
        found.entries.group_size = size;
        found.scrub = found.scrub.slowed_by(tuning.scrub_rests, seed);

        let applied = found.checkpoint.position;
        let applied_or_skipped = applied.index.max(found.entries.base().index);
        let timer = ElectionTimer::new(me == Member(0), found.entries.recovered.term, rng.fork());
        let incarnation = rng.u64(1..);
        let archive = Archive::open(disk.clone())?;
        let mut archiving = Archiving::new(archive, me.others(size), tuning.catch_up_bytes);
        archiving.note_checkpoint(me, applied.index);
        let may_fetch_log = applied.index < found.entries.base().index && found.copied.is_empty();
        let source = found.source.unwrap_or(Member((me.0 + 1) % size));
        let standing = Standing::at_start(found.past, &mut rng);
        if !standing.is_suspect() && tenure::has_kept_witness(&*disk)? {
            tenure::drop_kept_witness(&*disk)?;
        }
        let (term, last_term) =
            (Term(found.entries.recovered.term), Term(found.entries.end().term));
        let base_index = found.entries.base().index;
        let trail = Trail::open(disk.clone(), group.kind, applied, base_index, &tuning)?;
        let mut replica = Self {
            persistence: Persistence::new(
                found.log.synced_frame(),
                found.entries.recovered.term,
                found.entries.end(),
                found.marks,
                found.tenures,
                standing.is_sound(),
            ),
            parcels: Parcels::of_log(found.entries.frames_after(base_index).map(|it| &it.0)),
            raft: Raft::new(me, applied_or_skipped, found.entries),
            own_syncs: OwnSyncs::default(),
            bundling: Bundling::default(),
            log: found.log,
            applied,
            stint: Stint::default(),
            proposals: Proposals::default(),
            links: Vec::from_iter((0..size).map(|_| Link::new(incarnation))),
            guard: Guard::new(
                &group,
                me,
                standing,
                Found {
                    marks: found.marks,
                    history: found.history,
                    tenures: found.tenures,
                    is_in_use: found.is_in_use,
                    has_kept_witness: tenure::has_kept_witness(&*disk)?,
                    term,
                    last_term,
                },
            ),
            losses: Losses::open(&*disk, size, incarnation)?,
            checkpoints: Checkpoints::new(found.checkpoint, &found.table, &mut rng),
            gap: Gap::after(&found.table).filter(|_| may_fetch_log),
            table: found.table,
            archiving,
            download: Download::new(disk.clone(), source, found.copied),
            uploads: Uploads::default(),
            checks: Checks::default(),
            leadership: Leadership::new(timer),
            replacing: Replacing::default(),
            room: DiskSpace::default(),
            ballast: Ballast::default(),
            rewriting: Rewriting::default(),
            scrub: found.scrub,
            set_aside: found.set_aside,
            lender: Lender::new(trail, &tuning),
            backfill: Default::default(),
            reading: Reading::default(),
            digest: None,
            output: Output::default(),
            stats: StorageStats::default(),
            pulse: Pulse::new(now),
            time: Time::starting_at(now),
            effort: Effort::default(),
            group,
            me,
            tuning,
            rng,
            disk,
        };
        replica.free_once_sealed(&found.superseded);
        replica.look_for_another_home(topology);
        replica.take_ranks(topology);
        replica.tell_guard_of(topology);
        replica.measure_room();
        replica.observe(Evidence::Tenures((&replica.group).into()));
        if found.past.provenance == Provenance::Behind {
            // Only the witness knows, and a reboot would silence it.
            replica.log_durable_state();
        }
        replica.introduce();
        Ok(replica)
    }
}
