//! A [`Download`] from [`Uploads`], with no replica between them.

use ledgerline_storage::MemoryDisk;

use super::*;
use crate::catch_up::uploads::{Chunk, Uploads};
use crate::fixtures::{empty_table, next_checkpoint};

const HOLLOW: Member = Member(0);
const SOURCE: Member = Member(1);
const CHUNK_BYTES: usize = 100;

struct Pair {
    uploads: Uploads,
    download: Download,
    /// The hollow replica's.
    disk: Arc<MemoryDisk>,
    table: Table,
}

impl Pair {
    fn offered(checkpoint: &Checkpoint) -> Self {
        let (disk, table) = empty_table();
        let download = Download::new(disk.clone(), SOURCE, Vec::new());
        let mut pair = Self { uploads: Uploads::default(), download, disk, table };
        assert!(pair.offer(checkpoint));
        pair
    }

    /// Returns whether that was news.
    fn offer(&mut self, checkpoint: &Checkpoint) -> bool {
        self.uploads.end(HOLLOW);
        let (manifest, state) = self.uploads.offer(HOLLOW, 0, checkpoint, CHUNK_BYTES).unwrap();
        let Some(removals) = self.download.accept_offer(manifest, state) else { return false };
        removals.into_iter().for_each(|removal| removal.run().unwrap());
        true
    }

    /// Carries one chunk, if one is wanted. Returns its size, or the hash of the run that it has spoilt.
    fn carry(&mut self, alter: fn(&mut [u8])) -> Option<Result<u64, u64>> {
        let (hash, offset, _) = self.download.ask(&mut self.table, 0)?;
        let mut bytes = match self.uploads.read(HOLLOW, hash, offset, CHUNK_BYTES).unwrap() {
            Chunk::InMemory(bytes) => bytes.to_vec(),
            Chunk::OnDisk(read) => read.run().unwrap().to_vec(),
        };
        self.uploads.end_read(HOLLOW);
        alter(&mut bytes);
        let [arrival, repeat] =
            [(); 2].map(|()| self.download.add_chunk(hash, offset, bytes.clone().into(), 0));
        assert!(repeat.is_none());
        if let Arrival::OfRun(write) = arrival.unwrap() {
            match write.run().unwrap() {
                Stored::Part(partial) => assert!(self.download.handle_part(partial)),
                Stored::Whole(run) => {
                    return Some(self.download.handle_whole(run).map(|_| bytes.len() as u64));
                }
            }
        }
        Some(Ok(bytes.len() as u64))
    }

    fn carry_all(&mut self, alter: fn(&mut [u8])) -> Result<u64, u64> {
        std::iter::from_fn(|| self.carry(alter)).sum()
    }
}

fn hashes(checkpoint: &Checkpoint) -> Vec<u64> {
    checkpoint.runs.iter().map(|run| run.info.hash).collect()
}

#[test]
fn a_copy_is_given_out_only_when_it_is_complete_and_the_log_leads_on_from_it() {
    let original = next_checkpoint(&mut empty_table().1, 5);
    let mut pair = Pair::offered(&original);
    assert!(pair.download.finish(&pair.table, 0..=9).is_none());
    assert_eq!(pair.carry_all(|_| ()), Ok(original.runs[0].info.bytes + 250));
    for logged in [6..=9, 0..=4] {
        assert!(pair.download.finish(&pair.table, logged).is_none());
    }
    let (copy, removals) = pair.download.finish(&pair.table, 5..=5).unwrap();
    assert_eq!((hashes(&copy), removals.len()), (hashes(&original), 0));
    assert_eq!(copy.manifest.state, original.manifest.state);
}

#[test]
fn a_newer_offer_costs_only_its_new_runs_and_an_older_one_is_ignored() {
    let mut table = empty_table().1;
    let [older, newer] = [5, 8].map(|index| next_checkpoint(&mut table, index));
    let mut pair = Pair::offered(&older);
    pair.carry_all(|_| ()).unwrap();
    assert_eq!(
        [&older, &newer, &older, &newer].map(|it| pair.offer(it)),
        [false, true, false, false]
    );
    let new_bytes = table.disk_bytes() - older.runs[0].info.bytes;
    assert_eq!(pair.download.missing_bytes(&pair.table), Some((new_bytes, 8)));
    assert_eq!(pair.carry_all(|_| ()), Ok(new_bytes + 250));

    pair.offer(&next_checkpoint(&mut empty_table().1, 9));
    assert!(pair.disk.contents().is_empty(), "another table has no use for these runs");
}

#[test]
fn a_run_that_arrives_wrong_is_removed_and_fetched_again() {
    let original = next_checkpoint(&mut empty_table().1, 5);
    let mut pair = Pair::offered(&original);
    assert_eq!(pair.carry_all(|bytes| bytes[0] ^= 1), Err(hashes(&original)[0]));
    assert!(pair.disk.contents().is_empty() && pair.download.progress().is_none());
    pair.carry_all(|_| ()).unwrap();
    assert!(pair.download.finish(&pair.table, 5..=5).is_some());
}

#[test]
fn a_source_is_given_longer_if_it_is_heard_and_for_as_long_as_it_has_delivered() {
    let original = next_checkpoint(&mut empty_table().1, 5);
    let patience = |delivering_ticks, silent_ticks| {
        let mut download = Pair::offered(&original).download;
        for _ in 0..delivering_ticks {
            download.tick(0, Member(2));
            download.note_progress();
        }
        let ticks =
            (0..).find(|_| download.tick(silent_ticks, Member(2)) == Some(Overdue::NewSource));
        assert!(download.source() == Member(2) && download.needs_offer(Position::default()));
        ticks
    };
    assert_eq!(patience(0, SILENCE_TICKS), Some(SILENCE_TICKS));
    assert_eq!(patience(0, 0), Some(ABANDON_TICKS));
    assert_eq!(patience(1_000, SILENCE_TICKS), Some(1_000 + SILENCE_TICKS));
}
