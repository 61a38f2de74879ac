//! What one replica of a parent keeps for the heirs, and how it answers them.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver};
use std::{mem, ops::Range};

use bytes::Bytes;
use ledgerline_model::{GroupId, NodeId, Timestamp, layout::ClusterVersion};
use ledgerline_protocol::{
    AboutSuccession, CopyCursor, Message, Outbox, Parcel, Scanned, Seal, Supply, codec, work,
};
use ledgerline_replica::Replica;
use ledgerline_storage::table::{push_row, rows_in};
use ledgerline_storage::{Job, Lane};

use super::scan::{CHUNKS, Chunk, Scan};
use super::trail::Trail;
use crate::Setup;
use crate::mvcc::key::slot_of;
use crate::state::{Progress, State};

/// A replica that is more entries than this behind its leader supplies nothing. Its peers' trails may not reach back to it.
const LAG: u64 = 64;
/// The trail must hold all that the parent writes while an heir takes a stretch. It has room for so many stretches at least.
const TRAIL_STRETCHES: usize = 3;

pub struct Estate {
    trail: Trail,
    claims: BTreeMap<GroupId, Claim>,
}

/// What is kept for one heir.
#[derive(Default)]
struct Claim {
    want: Option<Want>,
    stretch: Option<Stretch>,
}

struct Want {
    asker: NodeId,
    cursor: CopyCursor,
    is_new: bool,
    /// The replica's tick when this was first looked at, and where the leader next said that its log ended.
    tick: Option<u64>,
    leaders_index: Option<u64>,
}

struct Stretch {
    from: Scanned,
    /// The point of the log at which it was read.
    progress: Bytes,
    /// The job may end at any instant, so its result is taken from here once, and only `chunks` is looked at.
    scan: Receiver<Vec<Chunk>>,
    chunks: Option<Vec<Chunk>>,
}

impl Estate {
    pub fn new(state: &State, setup: &Setup) -> Self {
        let least_bytes = TRAIL_STRETCHES * CHUNKS * setup.tuning.chunk_bytes;
        let most_bytes = least_bytes.max(setup.tuning.catch_up_bytes + setup.tuning.backlog_bytes);
        Self { trail: Trail::new(&state.progress, most_bytes), claims: BTreeMap::new() }
    }

    pub fn note_applied(&mut self, progress: &Progress, rows: Bytes) {
        self.trail.push(progress, rows);
    }

    pub fn handle_want(&mut self, heir: GroupId, asker: NodeId, cursor: CopyCursor) {
        self.claims.entry(heir).or_default().want =
            Some(Want { asker, cursor, is_new: true, tick: None, leaders_index: None });
    }

    /// With a `seal`, the applied log has all of the parent's commits.
    pub fn turn(
        &mut self,
        seal: Option<Seal>,
        replica: &mut Replica,
        (state, setup): (&State, &Setup),
        out: &mut Outbox,
    ) {
        let Some(leader) = replica.leader() else { return };
        let end = replica.leaders_last_index();
        if !replica.has_whole_table() || replica.applied_index() + LAG < end {
            return;
        }
        for (&heir, Claim { want: kept, stretch }) in &mut self.claims {
            let Some(want) = kept else { continue };
            // Only the leader can finish a copy, and its trail has no point from before the change began.
            let is_behind = !want.is_caught_up(replica, end);
            if is_behind && want.cursor.scanned == Scanned::Nothing {
                continue;
            }
            let slots = &setup.topology.group(heir).slots;
            let (progress, horizon, chunk_bytes) =
                (&state.progress, state.horizon, setup.tuning.chunk_bytes);
            let source = Source { trail: &self.trail, slots, seal, progress, horizon, chunk_bytes };
            let supply = source.supply(&want.cursor, stretch, replica);
            let supply = supply.map(|it| with_tallies(it, state, setup));
            let is_final = !matches!(supply, None | Some(Supply::NothingYet));
            if let Some(supply) = supply.filter(|_| mem::take(&mut want.is_new) || is_final) {
                let answer = AboutSuccession::Answer(want.cursor.clone(), leader, supply);
                out.push((want.asker, Message::Succession([replica.group(), heir], answer.into())));
            }
            kept.take_if(|_| is_final);
        }
    }
}

/// A sealed shard acknowledges no more tallies, so its log has every one on which an outcome rests.
fn with_tallies(supply: Supply, state: &State, setup: &Setup) -> Supply {
    let version = setup.topology.layout().versions.active;
    match supply {
        Supply::Parcel(parcel)
            if parcel.to.seal.is_some() && version >= ClusterVersion::INHERITED_TALLIES =>
        {
            let tallies = state.tallies.iter().filter_map(|(group, &it)| Some((group, it?)));
            Supply::Last(parcel, tallies.collect())
        }
        other => other,
    }
}

impl Want {
    /// A follower that has just been cut off knows of nothing that it lacks.
    fn is_caught_up(&mut self, replica: &Replica, leaders_index: u64) -> bool {
        replica.has_leaders_word_since(*self.tick.get_or_insert(replica.ticks()))
            && replica.applied_index() >= *self.leaders_index.get_or_insert(leaders_index)
    }
}

/// The replica, as it stands towards one heir in one turn.
struct Source<'a> {
    trail: &'a Trail,
    slots: &'a Range<u16>,
    seal: Option<Seal>,
    progress: &'a Progress,
    horizon: Timestamp,
    chunk_bytes: usize,
}

impl Source<'_> {
    /// `None` if this replica has yet to get as far as the heir.
    fn supply(
        &self,
        cursor: &CopyCursor,
        stretch: &mut Option<Stretch>,
        replica: &mut Replica,
    ) -> Option<Supply> {
        let at = self.trail.find(&cursor.progress);
        if at.is_none() && cursor.scanned != Scanned::Nothing {
            let theirs = codec::decode::<Progress>(&cursor.progress).ok()?;
            return (theirs.commits() <= self.progress.commits() || replica.is_serving())
                .then_some(Supply::Gone);
        }
        if let Some(stretch) = stretch.as_mut().filter(|it| it.chunks.is_none()) {
            stretch.chunks = stretch.scan.try_recv().ok();
        }
        let is_spent = |it: &mut Stretch| {
            it.chunks.is_some() && self.point_of(it, at).and(it.after(&cursor.scanned)).is_none()
        };
        if let Some(spent) = stretch.take_if(is_spent) {
            replica.table_mut().drop_later(spent);
        }
        if stretch.is_none() && cursor.scanned != Scanned::All {
            *stretch = Some(self.begin_scan(cursor.scanned.clone(), replica));
        }
        Some(self.next_after(cursor, at, stretch.as_ref()))
    }

    /// The heir takes a stretch only at the point of the trail at which it was read. `None` if it is `at` a later one.
    fn point_of(&self, stretch: &Stretch, at: Option<usize>) -> Option<usize> {
        self.trail.find(&stretch.progress).filter(|&it| Some(it) >= at)
    }

    fn next_after(
        &self,
        cursor: &CopyCursor,
        at: Option<usize>,
        stretch: Option<&Stretch>,
    ) -> Supply {
        let usable =
            stretch.and_then(|it| Some((self.point_of(it, at)?, it.after(&cursor.scanned))));
        let (until, chunk) = usable.unwrap_or((self.trail.end(), None));
        match (at.filter(|&at| at < until), chunk) {
            (Some(at), _) => self.follow_trail(&cursor.scanned, at, until),
            (None, Some(chunk)) => self.parcel(chunk.rows.clone(), chunk.to.clone(), until),
            _ if cursor.scanned == Scanned::All
                && self.seal.is_some_and(|it| Some(it) != cursor.seal) =>
            {
                self.parcel(Bytes::new(), Scanned::All, until)
            }
            _ => Supply::NothingYet,
        }
    }

    fn begin_scan(&self, from: Scanned, replica: &mut Replica) -> Stretch {
        let (progress, (result, scan)) = (self.trail.progress(self.trail.end()), mpsc::channel());
        let stretch = Stretch { from: from.clone(), progress, scan, chunks: None };
        let scan = Scan::new(self.slots.clone(), self.horizon, self.chunk_bytes);
        let table = replica.table().still();
        let mut job =
            Job::new(Lane::Digest, move || scan.run(table, &from).map(|it| drop(result.send(it))));
        // The trail grows meanwhile.
        job.is_urgent = true;
        replica.run(job);
        stretch
    }

    /// The rows of the next entries, as far as they are of keys that have been copied in full.
    fn follow_trail(&self, scanned: &Scanned, mut at: usize, until: usize) -> Supply {
        let is_owed = |key: &[u8]| {
            self.slots.contains(&slot_of(key))
                && !matches!(scanned, Scanned::Into(next, _) if key >= &next[..])
        };
        let (mut rows, mut read_bytes) = (Vec::new(), 0);
        // An heir must gain on a parent that writes as fast as it can.
        while at < until && read_bytes < 4 * self.chunk_bytes {
            at += 1;
            read_bytes += self.trail.rows(at).len();
            for (key, value) in rows_in(self.trail.rows(at)).filter(|(key, _)| is_owed(key)) {
                push_row(&mut rows, key, |row| row.extend(value));
            }
        }
        work::charge(read_bytes as u64 / 2);
        self.parcel(rows.into(), scanned.clone(), at)
    }

    fn parcel(&self, rows: Bytes, scanned: Scanned, at: usize) -> Supply {
        let is_latest = scanned == Scanned::All && at == self.trail.end();
        let (progress, seal) = (self.trail.progress(at), self.seal.filter(|_| is_latest));
        let (to, horizon) = (CopyCursor { scanned, progress, seal }, self.horizon);
        Supply::Parcel(Parcel { rows, to, horizon, is_latest })
    }
}

impl Stretch {
    fn after(&self, scanned: &Scanned) -> Option<&Chunk> {
        let chunks = self.chunks.as_ref()?;
        let mut starts = [&self.from].into_iter().chain(chunks.iter().map(|it| &it.to));
        chunks.get(starts.position(|it| it == scanned)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The heir has been led past the scan's point while the job ran.
    #[test]
    fn rows_are_never_given_under_a_later_point_than_they_were_read_at() {
        let mut progress = Progress::default();
        let mut trail = Trail::new(&progress, usize::MAX);
        progress.work += 1;
        trail.push(&progress, Bytes::new());
        let stretch = Stretch {
            from: Scanned::Into(Bytes::from_static(b"key"), Default::default()),
            progress: trail.progress(0),
            scan: mpsc::channel().1,
            chunks: Some(vec![Chunk { rows: Bytes::from_static(b"old"), to: Scanned::All }]),
        };
        let (seal, horizon) = Default::default();
        let source = Source {
            trail: &trail,
            slots: &(0..1),
            seal,
            progress: &progress,
            horizon,
            chunk_bytes: 1,
        };
        let given_at = |at| {
            let cursor =
                CopyCursor { scanned: stretch.from.clone(), progress: trail.progress(at), seal };
            source.next_after(&cursor, Some(at), Some(&stretch))
        };
        assert!(matches!(given_at(0), Supply::Parcel(it) if it.to.progress == stretch.progress));
        assert!(matches!(given_at(1), Supply::NothingYet));
    }
}
