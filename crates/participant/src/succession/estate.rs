//! What one replica of a parent keeps for the heirs, and how it answers them.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::{mem, ops::Range};

use bytes::Bytes;
use ledgerline_model::{GroupId, NodeId};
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

/// A replica with more entries than this to apply supplies nothing. Its peers' trails may not reach back to it.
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
}

struct Stretch {
    from: Scanned,
    /// The point of the log at which it was read.
    progress: Bytes,
    /// Empty while the job runs.
    chunks: Arc<OnceLock<Vec<Chunk>>>,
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
        self.claims.entry(heir).or_default().want = Some(Want { asker, cursor, is_new: true });
    }

    /// With a `seal`, the applied log has all of the parent's commits.
    pub fn turn(
        &mut self,
        seal: Option<Seal>,
        replica: &mut Replica,
        (state, setup): (&State, &Setup),
        out: &mut Outbox,
    ) {
        let is_current = replica.last_index() <= replica.applied_index() + LAG;
        let Some(leader) = replica.leader().filter(|_| is_current) else { return };
        for (&heir, Claim { want: kept, stretch }) in &mut self.claims {
            let Some(want) = kept else { continue };
            let slots = &setup.topology.group(heir).slots;
            let source = Source { trail: &self.trail, slots, seal, state, setup };
            let supply = source.supply(&want.cursor, stretch, replica);
            let is_final = !matches!(supply, None | Some(Supply::NothingYet));
            if let Some(supply) = supply.filter(|_| mem::take(&mut want.is_new) || is_final) {
                let answer = AboutSuccession::Answer(want.cursor.clone(), leader, supply);
                out.push((want.asker, Message::Succession([replica.group(), heir], answer.into())));
            }
            kept.take_if(|_| is_final);
        }
    }
}

/// The replica, as it stands towards one heir in one turn.
struct Source<'a> {
    trail: &'a Trail,
    slots: &'a Range<u16>,
    seal: Option<Seal>,
    state: &'a State,
    setup: &'a Setup,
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
            return (theirs.commits() <= self.state.progress.commits() || replica.is_serving())
                .then_some(Supply::Gone);
        }
        // The heir takes a stretch only at the point at which it was read.
        let read_at = |it: &Stretch| self.trail.find(&it.progress).filter(|&it| Some(it) >= at);
        let is_spent = |it: &mut Stretch| {
            it.chunks.get().is_some() && read_at(it).and(it.after(&cursor.scanned)).is_none()
        };
        if let Some(spent) = stretch.take_if(is_spent) {
            replica.table_mut().drop_later(spent);
        }
        if stretch.is_none() && cursor.scanned != Scanned::All {
            *stretch = Some(self.begin_scan(cursor.scanned.clone(), replica));
        }
        let until = stretch.as_ref().and_then(read_at).unwrap_or(self.trail.end());
        let chunk = stretch.as_ref().and_then(|it| it.after(&cursor.scanned));
        Some(match (at.filter(|&at| at < until), chunk) {
            (Some(at), _) => self.follow_trail(&cursor.scanned, at, until),
            (None, Some(chunk)) => self.parcel(chunk.rows.clone(), chunk.to.clone(), until),
            _ if cursor.scanned == Scanned::All
                && self.seal.is_some_and(|it| Some(it) != cursor.seal) =>
            {
                self.parcel(Bytes::new(), Scanned::All, until)
            }
            _ => Supply::NothingYet,
        })
    }

    fn begin_scan(&self, from: Scanned, replica: &mut Replica) -> Stretch {
        let progress = self.trail.progress(self.trail.end());
        let stretch = Stretch { from: from.clone(), progress, chunks: Arc::default() };
        let scan = Scan::new(self.slots.clone(), self.state.horizon, self.setup.tuning.chunk_bytes);
        let (table, chunks) = (replica.table().still(), stretch.chunks.clone());
        let mut job =
            Job::new(Lane::Digest, move || scan.run(table, &from).map(|it| drop(chunks.set(it))));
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
        while at < until && read_bytes < 4 * self.setup.tuning.chunk_bytes {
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
        let (to, horizon) = (CopyCursor { scanned, progress, seal }, self.state.horizon);
        Supply::Parcel(Parcel { rows, to, horizon, is_latest })
    }
}

impl Stretch {
    fn after(&self, scanned: &Scanned) -> Option<&Chunk> {
        let chunks = self.chunks.get()?;
        let mut starts = [&self.from].into_iter().chain(chunks.iter().map(|it| &it.to));
        chunks.get(starts.position(|it| it == scanned)?)
    }
}
