//! Reads the log and the table back at a start.

use std::{collections::BTreeMap, io, sync::Arc};

use ledgerline_protocol::{Tuning, codec, probe};
use ledgerline_storage::table::{Mark, Run};
use ledgerline_storage::{Disk, Fault, Log, Provenance, SegmentSpec, Table, directory};
use raft::eraftpb::Entry;

use crate::basics::{Member, Position};
use crate::consensus::entries::Entries;
use crate::durable::manifest::Manifest;
use crate::durable::record::{DurableState, Record};
use crate::durable::scrub::Scrub;
use crate::durable::superseded::Superseded;
use crate::rollback::history::History;
use crate::rollback::marks::Marks;
use crate::rollback::quarantine::Quarantine;

use crate::rollback::tenures::Tenures;

/// What a start has found out about the disk.
#[derive(Clone, Copy)]
pub struct DiskPast {
    pub provenance: Provenance,
    pub lost: bool,
    /// Nothing on the disk says that it was ever part of a working group.
    pub unused: bool,
    pub is_exposed: bool,
    pub is_overruled: bool,
    /// The log ends in a frame that is not intact.
    pub has_broken_end: bool,
}

pub struct Recovered {
    pub log: Log,
    pub table: Table,
    pub entries: Entries,
    pub checkpoint: Manifest,
    pub superseded: Superseded,
    /// Of a copy that was interrupted.
    pub source: Option<Member>,
    pub copied: Vec<Arc<Run>>,
    pub past: DiskPast,
    pub marks: Marks,
    pub tenures: Tenures,
    pub history: History,
    pub is_in_use: bool,
    pub set_aside: Quarantine,
    pub scrub: Scrub,
}

/// Reads the directory. A damaged one is set aside, and an empty one takes its place.
pub fn recover(
    disk: &Arc<dyn Disk>,
    owner: &str,
    mark: Mark,
    tuning: &Tuning,
    spec: SegmentSpec,
    rng: &mut fastrand::Rng,
) -> Result<Recovered, Fault> {
    let mut attempt = || {
        let salt = directory::occupy(&**disk, owner, rng.u64(..))?;
        replay(disk, salt, rng.u64(1..), mark, tuning, spec)
    };
    match attempt() {
        Err(Fault::Damaged(damage)) => {
            tracing::error!(owner, damage, "setting the files aside, to rebuild from the others");
            directory::condemn(&**disk)?;
            attempt()
        }
        result => result,
    }
}

fn replay(
    disk: &Arc<dyn Disk>,
    salt: u64,
    life: u64,
    mark: Mark,
    tuning: &Tuning,
    spec: SegmentSpec,
) -> Result<Recovered, Fault> {
    let (mut log, frames, mut provenance) = Log::open(disk.clone(), salt, life, spec)?;
    let damaged = |what: &str| Fault::Damaged(format!("the log {what}"));
    // The frame has passed its checksum. To take this for damage would be to discard a good disk.
    let unreadable = |_| Fault::Foreign("its log was written by an incompatible build".into());

    let mut durable_state = DurableState { lost: true, ..DurableState::default() };
    let (mut checkpoint, mut start, mut needed_from) =
        (Manifest::default(), Position::default(), 1);
    let (mut progress, mut tenures) = (None, Tenures::default());
    let mut logged = BTreeMap::new();
    let first_number = frames.first().map(|first| first.number);
    let (mut sealed_runs, mut sealed_from) = (Vec::new(), needed_from);
    for frame in frames {
        if frame.number > log.sealed_frame() {
            (sealed_runs, sealed_from) = (checkpoint.runs.clone(), needed_from);
        }
        for record in codec::decode_each(&frame.records) {
            match record.map_err(unreadable)? {
                Record::Entry(Position { term, index }, data) => {
                    logged.split_off(&index);
                    logged.insert(index, (term, data, frame.number));
                }
                Record::Moved(Position { term, index }, data) => {
                    logged.insert(index, (term, data, frame.number));
                }
                Record::Reset => logged.clear(),
                Record::Checkpoint { manifest, base, first_frame, copied } => {
                    (checkpoint, start, needed_from, progress) =
                        (manifest, base, first_frame, copied);
                }
                Record::Cut { base, first_frame } => (start, needed_from) = (base, first_frame),
                Record::Tenures(latest) => tenures = latest,
                Record::DurableState(latest) => durable_state = *latest,
            }
        }
    }
    if first_number.is_some_and(|first| first > needed_from) {
        probe!("recovery finds a bad frame in mid-log");
        return Err(damaged("has a bad frame before its end"));
    }
    log.release_before(sealed_from.max(first_number.unwrap_or(1)));

    let mut entries = Entries::after(start);
    for (index, (term, data, frame)) in logged.split_off(&(start.index + 1)) {
        if index != entries.end().index + 1 {
            return Err(damaged("skips an entry"));
        }
        entries.put(Entry { term, index, data, ..Entry::default() }, frame);
    }
    (entries.recovered.term, entries.recovered.vote) = (durable_state.term, durable_state.vote);
    entries.recovered.commit =
        durable_state.replicated_index.max(start.index).max(checkpoint.position.index);

    durable_state.history.adopt(&checkpoint.outline);
    durable_state.history.samples.adopt(&checkpoint.samples);

    let mut table =
        Table::open(disk.clone(), &checkpoint.runs, &checkpoint.layers, tuning)?.marked(mark)?;
    let source = progress.as_ref().map(|it| it.source);
    let copied = progress.map_or_else(Vec::new, |it| table.open_copies(&it.runs));
    if provenance == Provenance::Unknown && log.segment_count() < durable_state.segments {
        provenance = Provenance::Behind;
    }
    let is_current = provenance == Provenance::Current;
    let is_settled = Quarantine::find(&**disk, durable_state.last_loss)?.is_settled();
    let mut strays = table.strays()?;
    strays.retain(|name| copied.iter().all(|run| *name != Run::file_name(run.info.name)));
    let superseded = Superseded::among(&mut strays, &sealed_runs, needed_from, &**disk);
    clear_strays(&**disk, &strays, mark, is_current && is_settled)?;
    if directory::keep_set_aside_unless_own(&**disk, mark)? {
        tracing::warn!(
            "keeping the `damaged-*` files for an operator: some may be another replica's"
        );
    }
    let has_broken_end = !is_current && (durable_state.has_broken_end || log.has_broken_end());

    let set_aside = Quarantine::find(&**disk, durable_state.last_loss)?;
    let (lost, unused) = (durable_state.lost, durable_state.term == 0 && set_aside.is_empty());
    // Only now, so that the build which wrote a directory can still have it if this one cannot read it.
    let identity = directory::raise_format(&**disk)?;
    let scrub = Scrub::resume(durable_state.scrubbed, identity);
    let is_exposed = durable_state.is_exposed && provenance != Provenance::Behind;
    let is_harmed = is_exposed || provenance == Provenance::Behind;
    let is_overruled = lost && !is_harmed && directory::is_overruled(&**disk, salt)?;
    if !is_overruled {
        directory::forget_overruling(&**disk)?;
    }
    Ok(Recovered {
        log,
        table,
        entries,
        checkpoint,
        superseded,
        source,
        copied,
        past: DiskPast { provenance, lost, unused, is_exposed, is_overruled, has_broken_end },
        marks: durable_state.marks,
        tenures,
        history: durable_state.history,
        is_in_use: is_current && durable_state.is_in_use,
        set_aside,
        scrub,
    })
}

/// A run that the last checkpoint does not name is waste only if the log is known to be complete. After
/// an accepted loss it may also be part of a table that was about to be set aside.
fn clear_strays(disk: &dyn Disk, strays: &[String], mark: Mark, are_waste: bool) -> io::Result<()> {
    let may_be_foreign = strays.iter().any(|name| mark.disowns(name))
        || strays.iter().any(|name| Mark::is_missing_from(name))
            && directory::has_room_to_keep(disk, strays)?;
    let are_waste = are_waste && !may_be_foreign;
    if are_waste || strays.is_empty() {
        return strays.iter().try_for_each(|name| disk.remove(name));
    }
    tracing::warn!(files = strays.len(), "setting aside table files that the log does not name");
    directory::set_aside(disk, strays)
}

#[cfg(test)]
mod tests {
    use ledgerline_storage::{MemoryDisk, PAGE_BYTES};

    use super::*;

    /// Each frame has a file of its own, so the seal would go over the first that is free.
    #[test]
    fn a_start_overwrites_no_frame_on_the_word_of_a_cut_that_is_not_sealed() {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        let start = || {
            let spec = SegmentSpec { bytes: PAGE_BYTES as u64, is_filled: true };
            let (mark, mut rng) = (Mark::of_seat(1, "seats", 0), fastrand::Rng::with_seed(1));
            recover(&disk, "seats", mark, &Tuning::default(), spec, &mut rng).unwrap()
        };
        for (frames, is_freed) in [(3, false), (1, true)] {
            let mut log = start().log;
            for _ in 0..frames {
                if let Some(job) = log.prepare_segment() {
                    log.handle_segment(job.run().unwrap());
                }
                if log.open_frame() == 3 {
                    log.append(&Record::Cut { base: Position::default(), first_frame: 3 });
                }
                log.write(true).1.run().unwrap();
                log.handle_synced();
            }
            let found = start();
            assert_eq!(found.log.needs_frames_before(2), !is_freed);
            assert_eq!(found.superseded.first_frame, 3);
        }
    }
}
