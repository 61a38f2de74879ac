//! Jobs that only read the table.

use xxhash_rust::xxh3::Xxh3;

use super::{Table, run};
use crate::{Fault, Job, Lane};

impl Table {
    /// A job that hashes every key with its newest value, as `essence` reduces it. It reads all that
    /// is logged now, whatever happens to the table meanwhile.
    pub fn digest(
        &self,
        essence: impl Fn(&[u8], &[u8]) -> Option<Vec<u8>> + Send + 'static,
    ) -> Job<Result<u64, Fault>> {
        let mut still = self.still();
        Job::new(Lane::Digest, move || {
            // The cursor passes over blocks that hold only older values, and so over their damage.
            still.layers.iter().flat_map(|layer| &layer.runs).try_for_each(|it| it.run.verify())?;
            let mut cursor = still.rows(None)?;
            let mut digest = Xxh3::new();
            while let Some((key, value)) = cursor.row() {
                let key = key.to_vec();
                if let Some(essence) = essence(&key, value) {
                    digest.update(&key);
                    digest.update(&essence);
                }
                cursor.skip(&key)?;
            }
            Ok(digest.digest())
        })
    }

    /// A job that has the system cache as many of the newest runs' indexes and filters as this table
    /// may keep in memory. Otherwise a new leader might wait for the disk for each of their pages.
    pub fn preload(&self) -> Option<Job<Result<(), Fault>>> {
        let (runs, mut room): (Vec<_>, _) =
            (self.runs().rev().cloned().collect(), self.cache_bytes);
        (!runs.is_empty()).then(|| {
            Job::new(Lane::Merge, move || {
                for run in runs {
                    let Some(left) = room.checked_sub(run.preload()? as usize) else { break };
                    room = left;
                }
                Ok(())
            })
        })
    }

    /// A job that reads a byte from the device, as a fetch would have to. `choice` picks the place.
    pub fn try_read(&self, choice: u64) -> Job<Result<(), Fault>> {
        let choice = run::hash(&choice.to_le_bytes());
        let run = self.runs().nth(choice as usize % self.runs().count().max(1)).cloned();
        Job::new(Lane::Fetch, move || run.map_or(Ok(()), |it| it.try_read(choice)))
    }
}
