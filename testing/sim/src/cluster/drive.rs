//! One host's disk, as its process sees it: [`Disk`] and [`File`], with every way to fail.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex, MutexGuard};

use ledgerline_model::GroupId;
use ledgerline_node::HypervisorWatch;
use ledgerline_storage::{Access, Disk, File, PAGE_BYTES, Space};

use super::fingerprint::Hash;
use super::page_cache::PageCache;
use super::platter::{Directory, Edit, Inode};

#[derive(Clone, Default)]
pub struct Drive(Arc<Mutex<DriveState>>);

#[derive(Default)]
pub struct DriveState {
    pub directories: BTreeMap<GroupId, Directory>,
    pub witnesses: BTreeMap<GroupId, Vec<u8>>,
    /// Those of them that were put back as files, which shows.
    pub copied_witnesses: BTreeSet<GroupId>,
    /// The process dies after this many more changes, even in the middle of a job.
    pub fuse: Option<u32>,
    /// The process is dead. Its code may run on to the end of a job, but to no effect.
    pub blown: bool,
    /// An operation of this kind fails, once, after so many more have succeeded.
    pub trap: Option<(Operation, u32)>,
    /// No file can be made or grow.
    pub full: bool,
    /// Whatever is free, every write fails that its replica can do without.
    pub has_no_room_for_runs: bool,
    /// Its file system frees no part of a file.
    pub cannot_punch_holes: bool,
    /// No file can grow once all of them together have this size. Without it the drive is huge.
    pub capacity_bytes: Option<u64>,
    /// Another program takes every byte of that capacity as soon as it is free.
    pub has_greedy_neighbour: bool,
    /// What other programs' files take.
    pub foreign_bytes: u64,
    /// While a job runs: whether it has had to wait for room, as a server's would. A simulated job cannot
    /// block. So its write goes beyond the capacity, and the job ends only once that has been made up for.
    pub(super) has_job_waited: Option<bool>,
    /// It has been found `full`, or with a capacity.
    pub has_been_limited: bool,
    /// Whether a replica's own writes must never use up the capacity: see `room` in the replica's crate.
    pub must_keep_room: bool,
    /// The process was given an error, so it has a reason to stop.
    pub has_failed: bool,
    /// Without one, all of every file counts as cached.
    pub page_cache: Option<PageCache>,
    handles: u64,
    /// What the process has done to it since the cluster's fingerprint last took that in.
    changes: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Read,
    Write,
    Sync,
    /// Making, renaming or removing a file.
    Edit,
    Witness,
}

impl Drive {
    pub fn state(&self) -> MutexGuard<'_, DriveState> {
        self.0.lock().expect("a run ends at its first panic")
    }

    pub(super) fn take_changes(&self) -> Option<Hash> {
        self.state().changes.take()
    }

    pub fn mount(&self, group: GroupId, hypervisor: HypervisorWatch) -> Arc<dyn Disk> {
        Arc::new(Mount { drive: self.clone(), group, hypervisor })
    }
}

impl DriveState {
    pub fn directory(&mut self, group: GroupId) -> &mut Directory {
        self.directories.entry(group).or_default()
    }

    /// `file` is a hash of the group, and of the name under which the file was opened.
    fn note_change(&mut self, file: Hash, what: &str, offset: u64, bytes: &[u8]) {
        let changes = self.changes.get_or_insert_default();
        changes.add(file.into(), what.as_bytes());
        changes.add(offset, bytes);
    }

    fn begin(&mut self, operation: Operation) -> io::Result<()> {
        if let Some(left) = self.fuse.as_mut().filter(|_| operation != Operation::Read) {
            self.blown |= *left == 0;
            *left = left.saturating_sub(1);
        }
        if self.blown {
            return Err(io::Error::other("the process is dead"));
        }
        match &mut self.trap {
            Some((kind, 0)) if *kind == operation => {
                self.trap = None;
                return self.fail(ErrorKind::Other);
            }
            Some((kind, left)) if *kind == operation => *left -= 1,
            _ => {}
        }
        Ok(())
    }

    pub fn space(&mut self) -> Space {
        self.has_been_limited |= self.full || self.capacity_bytes.is_some();
        if self.has_greedy_neighbour {
            self.capacity_bytes = self.capacity_bytes.map(|it| it.min(self.used_bytes()));
        }
        let total_bytes = self.capacity_bytes.unwrap_or(1 << 40);
        let free_bytes =
            self.capacity_bytes.map_or(total_bytes, |it| it.saturating_sub(self.used_bytes()));
        Space { total_bytes, free_bytes: if self.full { 0 } else { free_bytes } }
    }

    pub(super) fn is_overdrawn(&self) -> bool {
        self.capacity_bytes.is_some_and(|it| it < self.used_bytes())
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.foreign_bytes + self.directories.values().map(|it| it.bytes() as u64).sum::<u64>()
    }

    fn make_room(&mut self) -> io::Result<()> {
        self.has_been_limited |= self.full;
        if self.full { self.fail(ErrorKind::StorageFull) } else { Ok(()) }
    }

    fn fail(&mut self, kind: ErrorKind) -> io::Result<()> {
        self.has_failed = true;
        Err(kind.into())
    }
}

struct Mount {
    drive: Drive,
    group: GroupId,
    hypervisor: HypervisorWatch,
}

impl Mount {
    fn begin(&self, operation: Operation) -> io::Result<MutexGuard<'_, DriveState>> {
        let mut drive = self.drive.state();
        drive.begin(operation)?;
        Ok(drive)
    }

    fn path(&self, name: &str) -> Hash {
        let mut path = Hash::default();
        path.add(self.group.0.into(), name.as_bytes());
        path
    }

    fn handle(
        &self,
        drive: &mut DriveState,
        name: &str,
        inode: Inode,
        access: Access,
    ) -> Arc<dyn File> {
        drive.handles += 1;
        let (path, number) = (self.path(name), drive.handles);
        Arc::new(Handle {
            drive: self.drive.clone(),
            group: self.group,
            path,
            inode,
            access,
            number,
        })
    }

    fn find(&self, drive: &mut DriveState, name: &str) -> io::Result<Inode> {
        drive.directory(self.group).files.get(name).cloned().ok_or(ErrorKind::NotFound.into())
    }
}

impl Disk for Mount {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.begin(Operation::Read)?.directory(self.group).files.keys().cloned().collect())
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut drive = self.begin(Operation::Edit)?;
        drive.make_room()?;
        let inode = Inode::default();
        let add = Some((name.into(), inode.clone()));
        drive.directory(self.group).edit(Edit { remove: None, add });
        drive.note_change(self.path(name), "create", 0, &[]);
        Ok(self.handle(&mut drive, name, inode, access))
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let mut drive = self.begin(Operation::Read)?;
        let inode = self.find(&mut drive, name)?;
        Ok(self.handle(&mut drive, name, inode, access))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut drive = self.begin(Operation::Edit)?;
        let add = Some((to.into(), self.find(&mut drive, from)?));
        drive.directory(self.group).edit(Edit { remove: Some(from.into()), add });
        drive.note_change(self.path(from), "rename", 0, to.as_bytes());
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<bool> {
        let mut drive = self.begin(Operation::Edit)?;
        let found = self.find(&mut drive, from).ok().filter(|_| drive.space().free_bytes > 0);
        let Some(inode) = found else { return Ok(false) };
        drive.directory(self.group).edit(Edit { remove: None, add: Some((to.into(), inode)) });
        drive.note_change(self.path(from), "link", 0, to.as_bytes());
        Ok(true)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut drive = self.begin(Operation::Edit)?;
        self.find(&mut drive, name)?;
        drive.directory(self.group).edit(Edit { remove: Some(name.into()), add: None });
        drive.note_change(self.path(name), "remove", 0, &[]);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut drive = self.begin(Operation::Sync)?;
        drive.directory(self.group).sync();
        drive.note_change(self.path(""), "sync", 0, &[]);
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        Ok(self.drive.state().space())
    }

    fn can_punch_holes(&self) -> bool {
        !self.drive.state().cannot_punch_holes
    }

    fn witness(&self) -> io::Result<Option<Vec<u8>>> {
        let (drive, boot_id) = (self.begin(Operation::Read)?, self.hypervisor.extend_boot_id(&[]));
        let witness = drive.witnesses.get(&self.group);
        Ok(witness.and_then(|it| it.strip_prefix(&*boot_id)).map(Vec::from))
    }

    fn is_witness_a_copy(&self) -> io::Result<bool> {
        Ok(self.drive.state().copied_witnesses.contains(&self.group))
    }

    fn set_witness(&self, witness: Option<&[u8]>) -> io::Result<()> {
        let mut drive = self.begin(Operation::Witness)?;
        drive.copied_witnesses.remove(&self.group);
        drive.note_change(
            self.path(""),
            "witness",
            witness.is_some().into(),
            witness.unwrap_or_default(),
        );
        let boot_id = self.hypervisor.extend_boot_id(&[]);
        match witness {
            Some(witness) => drive.witnesses.insert(self.group, [&boot_id, witness].concat()),
            None => drive.witnesses.remove(&self.group),
        };
        Ok(())
    }
}

struct Handle {
    drive: Drive,
    group: GroupId,
    path: Hash,
    inode: Inode,
    access: Access,
    /// Names it in the page cache.
    number: u64,
}

impl Handle {
    fn range(&self, offset: u64, len: usize) -> std::ops::Range<usize> {
        let offset = offset as usize;
        let is_aligned = (offset | len).is_multiple_of(PAGE_BYTES);
        assert!(is_aligned || self.access == Access::Bulk, "the log is used in whole pages");
        offset..offset + len
    }

    fn write(&self, offset: u64, bytes: &[u8], may_wait: bool) -> io::Result<()> {
        let range = self.range(offset, bytes.len());
        let mut drive = self.drive.state();
        let (free_bytes, mut content) = (drive.space().free_bytes, self.inode.content());
        let was_alive = !drive.blown;
        drive.note_change(self.path, "write", offset, bytes);
        let mut result = drive.begin(Operation::Write);
        if result.is_ok() && content.growth(&range) as u64 > free_bytes {
            assert!(!drive.must_keep_room, "a replica has filled its own disk");
            if may_wait && !drive.full && drive.has_job_waited.is_some() {
                drive.has_job_waited = Some(true);
            } else {
                result = drive.fail(ErrorKind::StorageFull);
            }
        }
        // A write that fails or is interrupted may have got some pages in.
        let partial = bytes.len() / 2 / PAGE_BYTES * PAGE_BYTES;
        match result {
            Ok(()) => content.write(range.start, bytes),
            Err(_) if was_alive && partial > 0 => content.write(range.start, &bytes[..partial]),
            Err(_) => {}
        }
        result
    }
}

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        self.drive.state().begin(Operation::Read)?;
        Ok(self.inode.content().bytes.len() as u64)
    }

    fn is_linked(&self) -> io::Result<bool> {
        let mut drive = self.drive.state();
        let files = &drive.directory(self.group).files;
        let is_this = |(_, it): &(&String, &Inode)| it.address() == self.inode.address();
        // One name of any two is not a log's, and a node that keeps restarting has thousands of those.
        let (before, after) = (String::from("log-"), String::from("log."));
        let mut others = files.range(..before).chain(files.range(after..));
        Ok(others.any(|it| is_this(&it)) && files.iter().filter(is_this).count() > 1)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.drive.state().begin(Operation::Read)?;
        let (range, content) = (self.range(offset, buffer.len()), self.inode.content());
        buffer.copy_from_slice(content.bytes.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        drop(content);
        if let Some(cache) = &mut self.drive.state().page_cache {
            cache.fill(self.number, offset);
        }
        Ok(())
    }

    fn read_if_cached(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let has = |cache: &mut PageCache| cache.has(self.number, offset);
        if !self.drive.state().page_cache.as_mut().is_none_or(has) {
            return Ok(false);
        }
        self.read_at(offset, buffer).map(|()| true)
    }

    fn read_from_device(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.drive.state().begin(Operation::Read)?;
        let (range, content) = (self.range(offset, buffer.len()), self.inode.content());
        buffer.copy_from_slice(content.bytes.get(range.clone()).ok_or(ErrorKind::UnexpectedEof)?);
        if let Some(at) = content.hidden_rot.filter(|at| range.contains(at)) {
            buffer[at - range.start] ^= 1;
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(offset, bytes, true)
    }

    fn write_if_room(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.drive.state().has_no_room_for_runs {
            return self.drive.state().fail(ErrorKind::StorageFull);
        }
        self.write(offset, bytes, false)
    }

    fn punch_below(&self, offset: u64) -> io::Result<()> {
        if self.drive.state().cannot_punch_holes {
            return Err(ErrorKind::Unsupported.into());
        }
        self.drive.state().begin(Operation::Write)?;
        self.drive.state().note_change(self.path, "punch", offset, &[]);
        self.inode.content().punch_below(offset as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut drive = self.drive.state();
        let result = drive.begin(Operation::Sync);
        drive.note_change(self.path, "sync", 0, &[]);
        match result {
            Ok(()) => self.inode.content().sync(),
            Err(_) if drive.blown => {}
            Err(_) => self.inode.content().fail_sync(),
        }
        result
    }
}
