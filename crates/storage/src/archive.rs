//! Old entries of the log, in files that are kept for a replica that is away.
//!
//! The table has all that these entries did, so the archive is never the only copy of anything.
//! Its files are therefore not synced, a file that cannot be read is no fault, and a start removes them.

use std::{collections::VecDeque, io, ops::Range, sync::Arc};

use ledgerline_protocol::codec;
use serde::{Serialize, de::DeserializeOwned};

use crate::disk::numbered;
use crate::{Access, CHECKSUM_BYTES, Disk, Job, Lane, seal, unseal};

pub(crate) const PREFIX: &str = "archive-";

pub struct Archive {
    disk: Arc<dyn Disk>,
    /// Oldest first, with no gaps between them.
    batches: VecDeque<Batch>,
    bytes: u64,
    /// The sizes of the newest files, which are still with the disk.
    unwritten: VecDeque<u64>,
    next_name: u64,
    released: Vec<u64>,
}

/// One file.
struct Batch {
    name: u64,
    indexes: Range<u64>,
    bytes: u64,
}

/// A part of a batch's file, and the size of the whole.
pub struct Excerpt {
    pub bytes: Vec<u8>,
    pub batch_bytes: u64,
}

impl Archive {
    /// An empty one.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Self::remove_all(&*disk)?;
        let (batches, unwritten, released) = Default::default();
        Ok(Self { disk, batches, bytes: 0, unwritten, next_name: 0, released })
    }

    pub(crate) fn remove_all(disk: &dyn Disk) -> io::Result<()> {
        numbered(disk, PREFIX)?.into_iter().try_for_each(|it| disk.remove(&file_name(it)))
    }

    /// Of the entries that it has, unless it has none.
    pub fn indexes(&self) -> Option<Range<u64>> {
        Some(self.batches.front()?.indexes.start..self.batches.back()?.indexes.end)
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// What jobs hold in memory.
    pub fn unwritten_bytes(&self) -> u64 {
        self.unwritten.iter().sum()
    }

    /// Adds the next entries. The job's success must be reported to [`handle_written`](Self::handle_written).
    pub fn append(
        &mut self,
        indexes: Range<u64>,
        entries: impl Serialize + Send + 'static,
    ) -> Job<io::Result<()>> {
        assert!(self.indexes().is_none_or(|own| own.end == indexes.start));
        let (name, disk) = (self.next_name, self.disk.clone());
        let bytes = (codec::encoded_len(&entries) + CHECKSUM_BYTES) as u64;
        self.batches.push_back(Batch { name, indexes, bytes });
        self.unwritten.push_back(bytes);
        (self.next_name, self.bytes) = (name + 1, self.bytes + bytes);
        Job::new(Lane::Copy, move || {
            let mut content = Vec::with_capacity(bytes as usize);
            codec::encode_into(&entries, &mut content);
            seal(&mut content, 0);
            disk.create_if_room(&file_name(name), &content).map(drop)
        })
    }

    pub fn handle_written(&mut self) {
        self.unwritten.pop_front().expect("a write was under way");
    }

    /// A job that reads part of the batch with this entry, if there is one. It runs after the batch's write.
    pub fn read(&self, index: u64, offset: u64, most_bytes: usize) -> Option<Job<Option<Excerpt>>> {
        let at = self.batches.partition_point(|batch| batch.indexes.end <= index);
        let batch = self.batches.get(at).filter(|batch| batch.indexes.contains(&index))?;
        let (name, batch_bytes, disk) = (batch.name, batch.bytes, self.disk.clone());
        Some(Job::new(Lane::Copy, move || {
            let mut bytes = vec![0; most_bytes.min(batch_bytes.checked_sub(offset)? as usize)];
            disk.open(&file_name(name), Access::Bulk).ok()?.read_at(offset, &mut bytes).ok()?;
            Some(Excerpt { bytes, batch_bytes })
        }))
    }

    /// The entries of a batch, if all of its file has been read and is intact.
    pub fn decode<T: DeserializeOwned>(file: &[u8]) -> Option<T> {
        codec::decode(unseal(file)?).ok()
    }

    /// Gives up the batches that have no entry after this one.
    pub fn release_through(&mut self, index: u64) {
        while let Some(batch) = self.batches.pop_front_if(|it| it.indexes.end - 1 <= index) {
            self.bytes -= batch.bytes;
            self.released.push(batch.name);
        }
    }

    /// A job that removes the files of released batches, apart from those that have yet to be written.
    pub fn remove_released(&mut self) -> Option<Job<io::Result<()>>> {
        let written_below = self.next_name - self.unwritten.len() as u64;
        let names = Vec::from_iter(self.released.extract_if(.., |name| *name < written_below));
        let disk = (!names.is_empty()).then(|| self.disk.clone())?;
        Some(Job::new(Lane::Cleanup, move || {
            names.into_iter().try_for_each(|name| disk.remove_if_there(&file_name(name)))
        }))
    }
}

fn file_name(name: u64) -> String {
    format!("{PREFIX}{name}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory_disk::MemoryDisk;

    fn with_batches(disk: &Arc<MemoryDisk>, ends: &[u64]) -> Archive {
        let mut archive = Archive::open(disk.clone()).unwrap();
        for pair in ends.windows(2) {
            archive.append(pair[0]..pair[1], Vec::from_iter(pair[0]..pair[1])).run().unwrap();
            archive.handle_written();
        }
        archive
    }

    fn batch_of(archive: &Archive, index: u64) -> Option<Vec<u64>> {
        let mut file = Vec::new();
        loop {
            let excerpt = archive.read(index, file.len() as u64, 3)?.run()?;
            file.extend(excerpt.bytes);
            if file.len() as u64 == excerpt.batch_bytes {
                return Archive::decode(&file);
            }
        }
    }

    #[test]
    fn an_entry_can_be_read_until_its_whole_batch_is_released() {
        let disk = Arc::default();
        let mut archive = with_batches(&disk, &[5, 8, 10]);
        let found = |archive: &Archive| [4, 7, 8, 10].map(|index| batch_of(archive, index));
        archive.release_through(6);
        assert_eq!(found(&archive), [None, Some(vec![5, 6, 7]), Some(vec![8, 9]), None]);
        archive.release_through(7);
        archive.remove_released().unwrap().run().unwrap();
        assert_eq!(found(&archive), [None, None, Some(vec![8, 9]), None]);
        assert_eq!(
            archive.bytes(),
            disk.contents().values().map(|it| it.len() as u64).sum::<u64>()
        );
    }

    #[test]
    fn a_damaged_or_missing_file_gives_no_entries_and_no_fault() {
        let disk = Arc::default();
        let mut archive = with_batches(&disk, &[1, 3, 5]);
        disk.open("archive-0", Access::Bulk).unwrap().write_at(1, &[9]).unwrap();
        disk.remove("archive-1").unwrap();
        assert_eq!([batch_of(&archive, 1), batch_of(&archive, 3)], [None, None]);
        archive.release_through(u64::MAX);
        archive.remove_released().unwrap().run().unwrap();
    }

    #[test]
    fn no_file_is_left_by_a_release_that_overtakes_its_write_or_by_a_restart() {
        let disk = Arc::<MemoryDisk>::default();
        drop(with_batches(&disk, &[1, 2, 3]));
        let mut archive = with_batches(&disk, &[]);
        let write = archive.append(1..2, 1u64);
        archive.release_through(1);
        assert!(archive.remove_released().is_none());
        write.run().unwrap();
        archive.handle_written();
        archive.remove_released().unwrap().run().unwrap();
        assert!(disk.contents().is_empty());
    }
}
