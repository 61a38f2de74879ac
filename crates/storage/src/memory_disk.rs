//! A [`Disk`] for tests and benchmarks. It never loses a write: the simulator's disk does that.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use crate::{Access, Disk, File, Space};

#[derive(Default)]
pub struct MemoryDisk {
    files: Mutex<BTreeMap<String, Arc<MemoryFile>>>,
    witness: Mutex<Option<Vec<u8>>>,
    /// The directory itself has no room, so it takes no new name for a file, and cannot be synced.
    pub is_directory_full: AtomicBool,
    /// It only says so.
    pub cannot_punch_holes: AtomicBool,
}

/// With how many names it has beyond the first.
#[derive(Default)]
struct MemoryFile(Mutex<Vec<u8>>, AtomicUsize);

impl MemoryDisk {
    pub fn put(&self, name: &str, bytes: &[u8]) {
        self.create(name, Access::Bulk).unwrap().write_at(0, bytes).unwrap();
    }

    #[cfg(test)]
    pub fn open_files(&self) -> usize {
        self.files.lock().unwrap().values().filter(|file| Arc::strong_count(file) > 1).count()
    }

    pub fn contents(&self) -> BTreeMap<String, Vec<u8>> {
        let files = self.files.lock().unwrap();
        files.iter().map(|(name, file)| (name.clone(), file.0.lock().unwrap().clone())).collect()
    }

    fn grow_directory(&self) -> io::Result<()> {
        let is_full = self.is_directory_full.load(Relaxed);
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files.lock().unwrap().keys().cloned().collect())
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.remove_if_there(name)?;
        self.files.lock().unwrap().insert(name.into(), Arc::default());
        self.open(name, access)
    }

    fn open(&self, name: &str, _: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.files.lock().unwrap().get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.grow_directory()?;
        let mut files = self.files.lock().unwrap();
        let file = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<bool> {
        let mut files = self.files.lock().unwrap();
        let file = files.get(from).filter(|_| self.grow_directory().is_ok());
        let Some(file) = file.cloned() else { return Ok(false) };
        file.1.fetch_add(1, Relaxed);
        assert!(files.insert(to.into(), file).is_none());
        Ok(true)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let file = self.files.lock().unwrap().remove(name).ok_or(io::ErrorKind::NotFound)?;
        file.1.store(file.1.load(Relaxed).saturating_sub(1), Relaxed);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.grow_directory()
    }

    fn space(&self) -> io::Result<Space> {
        Ok(Space { total_bytes: u64::MAX, free_bytes: u64::MAX })
    }

    fn can_punch_holes(&self) -> bool {
        !self.cannot_punch_holes.load(Relaxed)
    }

    fn witness(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.witness.lock().unwrap().clone())
    }

    fn set_witness(&self, witness: Option<&[u8]>) -> io::Result<()> {
        *self.witness.lock().unwrap() = witness.map(Vec::from);
        Ok(())
    }
}

impl File for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.lock().unwrap().len() as u64)
    }

    fn is_linked(&self) -> io::Result<bool> {
        Ok(self.1.load(Relaxed) > 0)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.0.lock().unwrap();
        let wanted = bytes.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(wanted.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, new: &[u8]) -> io::Result<()> {
        let mut bytes = self.0.lock().unwrap();
        let end = offset as usize + new.len();
        if bytes.len() < end {
            bytes.resize(end, 0);
        }
        bytes[offset as usize..end].copy_from_slice(new);
        Ok(())
    }

    fn punch_below(&self, offset: u64) -> io::Result<()> {
        self.0.lock().unwrap()[..offset as usize].fill(0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
