//! What a simulated disk holds, and what is left of it when the power fails.
//!
//! Reads always see the latest write. Beside that, each file and directory remembers enough to go
//! back to any state that a real disk could be found in.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use ledgerline_storage::PAGE_BYTES;
use ledgerline_storage::directory::{BALLAST, TRAIL};

use crate::Dice;

/// The unit that a disk writes whole or not at all.
const SECTOR_BYTES: usize = 512;

/// A file, which lives for as long as it has a name or is open.
#[derive(Clone, Default)]
pub struct Inode(Arc<Mutex<Content>>);

impl Inode {
    /// The same under each of its names.
    pub fn address(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    pub fn content(&self) -> MutexGuard<'_, Content> {
        self.0.lock().expect("a run ends at its first panic")
    }
}

/// What the medium holds for sectors that read otherwise. Past its end a sector is zeros.
type OldSectors = BTreeMap<usize, Box<[u8]>>;

#[derive(Clone, Default)]
pub struct Content {
    pub bytes: Vec<u8>,
    synced_len: usize,
    /// So many of the first bytes take no room.
    hole: usize,
    unsynced: OldSectors,
    /// Sectors of a failed sync. Like Linux, we go on serving them from the cache and let later
    /// syncs succeed, but they never reach the medium unless they are written again.
    abandoned: OldSectors,
    /// Offsets of flipped bits.
    rot: BTreeSet<usize>,
    /// The offset of a byte that is wrong on the medium, while the page cache still has it right.
    pub hidden_rot: Option<usize>,
}

impl Content {
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.hole = if self.bytes.is_empty() { offset } else { self.hole.min(offset) };
        for sector in offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES) {
            let abandoned = self.abandoned.remove(&sector);
            let old = || abandoned.unwrap_or_else(|| (*sector_of(&mut self.bytes, sector)).into());
            self.unsynced.entry(sector).or_insert_with(old);
        }
        if self.bytes.len() < end {
            self.bytes.resize(end, 0);
        }
        self.bytes[offset..end].copy_from_slice(bytes);
    }

    /// The room that a write would add.
    pub fn growth(&self, range: &Range<usize>) -> usize {
        if self.bytes.is_empty() { range.len() } else { range.end.saturating_sub(self.bytes.len()) }
    }

    pub fn punch_below(&mut self, offset: usize) {
        self.hole = self.hole.max(offset).min(self.bytes.len());
        self.bytes[..self.hole].fill(0);
        self.rot.retain(|&at| at >= self.hole);
    }

    pub fn sync(&mut self) {
        self.rot.retain(|offset| !self.unsynced.contains_key(&(offset / SECTOR_BYTES)));
        self.unsynced.clear();
        self.synced_len = self.bytes.len();
    }

    pub fn fail_sync(&mut self) {
        self.abandoned.append(&mut self.unsynced);
    }

    pub fn flip_bit(&mut self, offset: usize, bit: u32) {
        self.bytes[offset] ^= 1 << bit;
        self.rot.insert(offset);
    }

    /// Whether the simulator has damaged it, if only on the medium.
    pub fn is_damaged(&self) -> bool {
        !self.rot.is_empty() || self.hidden_rot.is_some()
    }

    /// Changes a file with nothing unsynced in any way at all. It counts as rotten from then on.
    pub fn spoil(&mut self, change: impl FnOnce(&mut Vec<u8>)) {
        change(&mut self.bytes);
        self.synced_len = self.bytes.len();
        self.rot.insert(usize::MAX);
    }

    fn lose_power(&mut self, dice: &mut Dice) {
        let lost_percent = dice.pick(&[0, 10, 50, 100]);
        self.unsynced.retain(|_, _| dice.percent(lost_percent));
        self.fail_sync();
        for (sector, old) in std::mem::take(&mut self.abandoned) {
            let sector = sector_of(&mut self.bytes, sector);
            sector.fill(0);
            sector[..old.len()].copy_from_slice(&old);
        }
        let (shortest, longest) = (self.synced_len, self.bytes.len());
        let between = (dice.usize(shortest..=longest) / SECTOR_BYTES * SECTOR_BYTES).max(shortest);
        self.synced_len = dice.pick(&[shortest, between, longest]);
        self.bytes.truncate(self.synced_len);
    }
}

fn sector_of(bytes: &mut [u8], sector: usize) -> &mut [u8] {
    let start = (sector * SECTOR_BYTES).min(bytes.len());
    let end = (start + SECTOR_BYTES).min(bytes.len());
    &mut bytes[start..end]
}

/// One replica's files.
#[derive(Default)]
pub struct Directory {
    pub files: BTreeMap<String, Inode>,
    /// Every file of the trail that has been on the medium, removed or not, unless the simulator has damaged it.
    pub trails: BTreeSet<String>,
    synced: BTreeMap<String, Inode>,
    unsynced: Vec<Edit>,
    /// Files with a flipped bit. One that is removed can still be read by whoever has it open.
    rotted: Vec<Weak<Mutex<Content>>>,
    /// A removed file takes room for as long as somebody has it open.
    removed: Vec<Weak<Mutex<Content>>>,
}

/// A creation, a removal or (with both) a renaming. It reaches the medium whole or not at all.
pub struct Edit {
    pub remove: Option<String>,
    pub add: Option<(String, Inode)>,
}

impl Edit {
    fn apply(&self, files: &mut BTreeMap<String, Inode>) {
        if let Some(name) = &self.remove {
            files.remove(name);
        }
        files.extend(self.add.clone());
    }
}

impl Directory {
    pub fn edit(&mut self, edit: Edit) {
        if let Edit { remove: Some(name), add: None } = &edit {
            self.removed.retain(|file| file.strong_count() > 0);
            self.removed.extend(self.files.get(name).map(|file| Arc::downgrade(&file.0)));
        }
        edit.apply(&mut self.files);
        self.unsynced.push(edit);
    }

    pub fn sync(&mut self) {
        let added = self.unsynced.iter().filter_map(|edit| Some(&edit.add.as_ref()?.0));
        self.trails.extend(added.filter(|name| name.starts_with(TRAIL)).cloned());
        self.unsynced.drain(..).for_each(|edit| edit.apply(&mut self.synced));
    }

    pub fn lose_power(&mut self, dice: &mut Dice) {
        let lost_percent = dice.pick(&[0, 50, 100]);
        self.unsynced.retain(|_| !dice.percent(lost_percent));
        self.sync();
        self.files = self.synced.clone();
        self.files.values().for_each(|file| file.content().lose_power(dice));
        // Half of a chain of renamings can leave one file under two names. Only a value log stays so.
        let mut copy = self.copy();
        let runs: Vec<_> = self.files.iter().filter(|(name, _)| name.contains("run-")).collect();
        for (log, inode) in self.files.iter().filter(|(name, _)| name.starts_with("log-")) {
            for &(run, _) in runs.iter().filter(|(_, it)| it.address() == inode.address()) {
                copy.files.insert(run.clone(), copy.files[log].clone());
            }
        }
        copy.synced = copy.files.clone();
        *self = copy;
    }

    /// What a backup taken at this instant would restore.
    pub fn copy(&self) -> Self {
        let copy = |(name, file): (&String, &Inode)| {
            let Content { bytes, rot, hole, .. } = file.content().clone();
            let content =
                Content { synced_len: bytes.len(), bytes, rot, hole, ..Content::default() };
            (name.clone(), Inode(Arc::new(Mutex::new(content))))
        };
        let files: BTreeMap<_, _> = self.files.iter().map(copy).collect();
        let rotten = files.values().filter(|file| !file.content().rot.is_empty());
        let rotted = rotten.map(|file| Arc::downgrade(&file.0)).collect();
        Self {
            synced: files.clone(),
            files,
            trails: self.trails.clone(),
            rotted,
            ..Self::default()
        }
    }

    /// As if the log had been cut back to this one's, and the table files had been left alone.
    pub fn with_runs_of(mut self, newer: &Self) -> Self {
        let runs = newer.copy().files.into_iter().filter(|(name, _)| name.starts_with("run-"));
        self.files.extend(runs);
        self.copy()
    }

    /// Flips a bit, most likely one that means something: log files are mostly padding.
    pub fn rot(&mut self, dice: &mut Dice) {
        let used = self.files.iter().filter(|(name, _)| !name.starts_with(BALLAST));
        let files: Vec<_> = used.filter(|(_, file)| !file.content().bytes.is_empty()).collect();
        let Some((name, file)) = dice.choice(files) else { return };
        self.trails.remove(name);
        self.rotted.push(Arc::downgrade(&file.0));
        let mut content = file.content();
        let start = dice.usize(..content.bytes.len());
        let used = content.bytes[..=start].iter().rposition(|&byte| byte != 0).unwrap_or(start);
        content.flip_bit(used.saturating_sub(dice.usize(..32)), dice.u32(..8));
    }

    /// Flips a bit in the last frame of a log that is still within its first file.
    pub fn rot_end_of_log(&mut self) {
        let file = &self.files["log-0"];
        self.rotted.push(Arc::downgrade(&file.0));
        let mut content = file.content();
        let last = content.bytes.iter().rposition(|&byte| byte != 0).expect("it has a frame");
        content.flip_bit(last, 0);
    }

    /// Leaves no trace of the last write to such a log, which must have been of one page.
    pub fn erase_end_of_log(&mut self) {
        let mut content = self.files["log-0"].content();
        let last = content.bytes.iter().rposition(|&byte| byte != 0).expect("it has a frame");
        content.bytes[last / PAGE_BYTES * PAGE_BYTES..].fill(0);
    }

    /// Whether a flipped bit could still be read, now or after a power loss.
    pub fn is_rotten(&self) -> bool {
        let open: Vec<_> = self.rotted.iter().filter_map(Weak::upgrade).map(Inode).collect();
        let mut files = self.files.values().chain(self.synced.values()).chain(&open);
        files.any(|file| !file.content().rot.is_empty())
    }

    pub fn bytes(&self) -> usize {
        let added = self.unsynced.iter().filter_map(|edit| Some(&edit.add.as_ref()?.1));
        let own = self.synced.values().chain(added);
        let is_open = |file: &&Weak<_>| {
            file.strong_count()
                > own.clone().filter(|it| Arc::as_ptr(&it.0) == file.as_ptr()).count()
        };
        let open: Vec<_> =
            self.removed.iter().filter(is_open).filter_map(Weak::upgrade).map(Inode).collect();
        let stored =
            |content: MutexGuard<Content>| content.bytes.len().saturating_sub(content.hole);
        let mut all = Vec::from_iter(self.files.values().chain(&open));
        all.sort_unstable_by_key(|file| file.address());
        all.dedup_by_key(|file| file.address());
        all.into_iter().map(|file| stored(file.content())).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first byte of each sector, over many power losses.
    fn survivors(content: &Content) -> BTreeSet<Vec<u8>> {
        let survivor = |seed| {
            let mut content = content.clone();
            content.lose_power(&mut Dice::new(seed));
            content.bytes.into_iter().step_by(SECTOR_BYTES).collect()
        };
        (0..200).map(survivor).collect()
    }

    #[test]
    fn an_unsynced_write_tears_in_every_way_and_a_synced_one_in_none() {
        let mut content = Content::default();
        content.write(0, &[1; 2 * SECTOR_BYTES]);
        content.sync();
        assert_eq!(survivors(&content), [vec![1, 1]].into());
        content.write(0, &[2; 2 * SECTOR_BYTES]);
        assert_eq!(survivors(&content), [vec![1, 1], vec![1, 2], vec![2, 1], vec![2, 2]].into());
    }

    #[test]
    fn a_flipped_bit_outlives_a_power_loss_and_its_file_name_while_the_file_is_open() {
        let (mut directory, mut dice, file) =
            (Directory::default(), Dice::new(0), Inode::default());
        file.content().write(0, &[1; 8]);
        file.content().sync();
        directory.edit(Edit { remove: None, add: Some(("run".into(), file)) });
        directory.sync();
        directory.rot(&mut dice);
        directory.lose_power(&mut dice);

        let open = directory.files["run"].clone();
        directory.edit(Edit { remove: Some("run".into()), add: None });
        directory.sync();
        assert!(directory.is_rotten());
        drop(open);
        assert!(!directory.is_rotten());
    }

    #[test]
    fn only_writing_again_makes_up_for_a_failed_sync() {
        let mut content = Content::default();
        content.write(0, &[1; 2 * SECTOR_BYTES]);
        content.fail_sync();
        content.write(SECTOR_BYTES, &[1; SECTOR_BYTES]);
        content.sync();
        assert_eq!(survivors(&content), [vec![0, 1]].into());
    }
}
