//! Keeps a node within its limit on open files, however many files its replicas have.
//!
//! A [`Disk`] that is [shared](OpenFiles::share) behaves as before. But once too many files are open, those that
//! have not been used lately are closed, and are opened again by name when they are. A lookup never does that
//! itself: it has a [`Miss`](crate::Miss), as if the page cache had lost the file.
//!
//! Whoever has a file can still read it after its removal. So a file that is removed while somebody has it is kept
//! open, or, if too many are, only renamed until they let go.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use crate::disk::numbered;
use crate::{Access, Disk, File, Space};

pub(crate) const REMOVED: &str = "removed-";
/// Beyond the limit, this share of it may be kept open after removal.
const KEPT_DIVISOR: usize = 4;

pub struct OpenFiles {
    most: usize,
    /// Each open file has a reference to one of these, which counts them.
    open: Arc<()>,
    kept: Arc<()>,
    /// The handles that are open, and some that have been dropped, in the order in which they are considered.
    queue: Mutex<VecDeque<Weak<Handle>>>,
}

struct SharedDisk {
    disk: Arc<dyn Disk>,
    files: Arc<OpenFiles>,
    /// The files that somebody may have.
    names: Mutex<BTreeMap<String, Weak<Location>>>,
    removals: AtomicU64,
}

/// Where a file can be found again.
struct Location {
    disk: Arc<dyn Disk>,
    access: Access,
    place: Mutex<Place>,
}

enum Place {
    Named(String),
    Kept(Counted),
    /// It is to be removed with its last handle.
    Renamed(String),
}

struct Counted {
    file: Arc<dyn File>,
    _count: Arc<()>,
}

struct Handle {
    me: Weak<Handle>,
    files: Arc<OpenFiles>,
    location: Arc<Location>,
    open: Mutex<Option<Counted>>,
    is_used: AtomicBool,
    /// It stays open until it is synced, because another descriptor might not be told that a write has failed.
    is_dirty: AtomicBool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the node")
}

impl OpenFiles {
    /// All of the disks together keep about `most` files open, and a quarter as many that have been removed.
    pub fn new(most: usize) -> Arc<Self> {
        let (open, kept, queue) = Default::default();
        Arc::new(Self { most, open, kept, queue })
    }

    /// It removes the files that an earlier process had only renamed.
    pub fn share(self: &Arc<Self>, disk: Arc<dyn Disk>) -> io::Result<Arc<dyn Disk>> {
        for number in numbered(&*disk, REMOVED)? {
            disk.remove(&format!("{REMOVED}{number}"))?;
        }
        let (names, removals) = Default::default();
        Ok(Arc::new(SharedDisk { disk, files: self.clone(), names, removals }))
    }

    /// Makes room by the CLOCK algorithm: a handle that has been used since its last turn gets another.
    fn admit(&self, new: &Handle, file: Arc<dyn File>) {
        let mut queue = lock(&self.queue);
        let (mut closed, mut seen) = (Vec::new(), Vec::new());
        for _ in 0..2 * queue.len() {
            if Arc::strong_count(&self.open) - closed.len() <= self.most {
                break;
            }
            let Some(handle) = queue.pop_front().and_then(|it| it.upgrade()) else { continue };
            let mut open = lock(&handle.open);
            if handle.is_used.swap(false, Relaxed) || handle.is_dirty.load(Relaxed) {
                queue.push_back(handle.me.clone());
            } else {
                closed.extend(open.take());
            }
            drop(open);
            seen.push(handle);
        }
        if queue.len() > 2 * Arc::strong_count(&self.open) {
            queue.retain(|handle| handle.strong_count() > 0);
        }
        let mut open = lock(&new.open);
        if open.is_none() {
            *open = Some(Counted { file, _count: self.open.clone() });
            queue.push_back(new.me.clone());
        }
        // To close a file can wait for the disk, so the locks go first.
        drop((open, queue));
    }
}

impl SharedDisk {
    fn handle(
        &self,
        name: &str,
        access: Access,
        open: impl FnOnce() -> io::Result<Arc<dyn File>>,
    ) -> io::Result<Arc<dyn File>> {
        let location = {
            let mut names = lock(&self.names);
            let known = names.get(name).and_then(Weak::upgrade);
            let location = known.unwrap_or_else(|| {
                let place = Mutex::new(Place::Named(name.into()));
                Arc::new(Location { disk: self.disk.clone(), access, place })
            });
            names.insert(name.into(), Arc::downgrade(&location));
            location
        };
        let file = open()?;
        let (files, (open, is_used, is_dirty)) = (self.files.clone(), Default::default());
        let handle = Arc::new_cyclic(|me| Handle {
            me: me.clone(),
            files,
            location,
            open,
            is_used,
            is_dirty,
        });
        self.files.admit(&handle, file);
        Ok(handle)
    }

    /// Forgets the name. Returns where its file is, if somebody has it.
    fn take_name(&self, name: &str) -> Option<Arc<Location>> {
        lock(&self.names).remove(name)?.upgrade()
    }

    fn remove_held(&self, name: &str, location: &Location) -> io::Result<()> {
        let mut place = lock(&location.place);
        let may_keep = Arc::strong_count(&self.files.kept) <= self.files.most / KEPT_DIVISOR;
        let hidden = format!("{REMOVED}{}", self.removals.fetch_add(1, Relaxed));
        // A new name can need room on the disk, which a removal must not.
        if !may_keep && self.disk.rename_if_room(name, &hidden).is_ok() {
            *place = Place::Renamed(hidden);
            return Ok(());
        }
        let file = self.disk.open(name, location.access)?;
        *place = Place::Kept(Counted { file, _count: self.files.kept.clone() });
        self.disk.remove(name)
    }

    /// Another file is about to get this name.
    fn vacate(&self, name: &str) -> io::Result<()> {
        match self.take_name(name).map(|location| self.remove_held(name, &location)) {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }
}

impl Disk for SharedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.vacate(name)?;
        self.handle(name, access, || self.disk.create(name, access))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.handle(name, access, || self.disk.open(name, access))
    }

    /// Only the identity is ever replaced in this way. That must be atomic, and nobody has it for long.
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let Some(location) = self.take_name(from) else { return self.disk.rename(from, to) };
        let mut place = lock(&location.place);
        self.disk.rename(from, to)?;
        *place = Place::Named(to.into());
        lock(&self.names).insert(to.into(), Arc::downgrade(&location));
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<bool> {
        self.disk.link(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match self.take_name(name) {
            Some(location) => self.remove_held(name, &location),
            None => self.disk.remove(name),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }

    fn space(&self) -> io::Result<Space> {
        self.disk.space()
    }

    fn can_punch_holes(&self) -> bool {
        self.disk.can_punch_holes()
    }

    fn witness(&self) -> io::Result<Option<Vec<u8>>> {
        self.disk.witness()
    }

    fn is_witness_a_copy(&self) -> io::Result<bool> {
        self.disk.is_witness_a_copy()
    }

    fn set_witness(&self, witness: Option<&[u8]>) -> io::Result<()> {
        self.disk.set_witness(witness)
    }
}

impl Drop for Location {
    fn drop(&mut self) {
        if let Place::Renamed(name) = &*lock(&self.place) {
            // If this fails, the next start removes it.
            let _ = self.disk.remove(name);
        }
    }
}

impl Handle {
    fn if_open(&self) -> Option<Arc<dyn File>> {
        self.is_used.store(true, Relaxed);
        lock(&self.open).as_ref().map(|open| open.file.clone())
    }

    fn file(&self) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.if_open() {
            return Ok(file);
        }
        let Location { disk, access, place } = &*self.location;
        let file = match &*lock(place) {
            Place::Named(name) | Place::Renamed(name) => disk.open(name, *access)?,
            Place::Kept(kept) => kept.file.clone(),
        };
        self.files.admit(self, file.clone());
        Ok(file)
    }

    fn file_to_write(&self) -> io::Result<Arc<dyn File>> {
        self.is_dirty.store(true, Relaxed);
        self.file()
    }
}

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        self.file()?.size()
    }

    fn is_linked(&self) -> io::Result<bool> {
        self.file()?.is_linked()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file()?.read_at(offset, buffer)
    }

    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.if_open().map_or(Ok(false), |file| file.read_if_cached(offset, buffer))
    }

    fn read_from_device(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file()?.read_from_device(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file_to_write()?.write_at(offset, bytes)
    }

    fn write_and_cache(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file_to_write()?.write_and_cache(offset, bytes)
    }

    fn allocate(&self, bytes: u64) -> bool {
        self.file_to_write().is_ok_and(|file| file.allocate(bytes))
    }

    fn write_if_room(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file_to_write()?.write_if_room(offset, bytes)
    }

    fn punch_below(&self, offset: u64) -> io::Result<()> {
        self.file()?.punch_below(offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file()?.sync()?;
        self.is_dirty.store(false, Relaxed);
        Ok(())
    }
}
