//! The real disk: a locked data directory, with a subdirectory for each replica.
//!
//! Only its owner can read anything in it.

mod echo;
mod file;
mod file_system;
mod freeing;
mod held_path;
mod keeper;
mod label;
mod runtime_directory;
mod turns;
mod urgency;
mod warm;
mod witness;

use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};
use std::fs::{self, DirBuilder, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::{thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_model::{Group, GroupId, NodeId, Topology};
use ledgerline_node::HypervisorWatch;
use ledgerline_storage::{Access, Disk, File, OpenFiles, Space, directory, tenure};

#[cfg(test)]
pub use file::rest_after;
pub use file::stand_back_as;
pub use runtime_directory::witness_directory;
pub use urgency::Urgency;

use self::file::{Device, RealFile, lost_if_unreadable, wait_for_room};
use self::{held_path::HeldPath, keeper::WitnessKeeper};
use self::{runtime_directory::RuntimeDirectory, witness::Witness};
use crate::{os, outwait_predecessor};

/// Ends the name of a replica's directory while that holds only its label.
const DRAFT: &str = "empty";
/// For so many descriptors that [`OpenFiles`] is given, the node has one to spare: see [`crate::files`].
const FILES_PER_SPARE: usize = 12;

pub struct DataDir {
    path: PathBuf,
    /// That with which it was opened.
    topology: Topology,
    me: NodeId,
    replicas: Mutex<BTreeMap<GroupId, Arc<dyn Disk>>>,
    /// One for each group that the node has held since it started, until that is retired, because each has a file to itself.
    witnesses: Mutex<BTreeMap<GroupId, Arc<Witness>>>,
    runtime: PathBuf,
    hypervisor: HypervisorWatch,
    files: Arc<OpenFiles>,
    device: Arc<Device>,
    /// The replicas' directories that have not been used since the machine booted.
    cold: Vec<PathBuf>,
    keeper: WitnessKeeper,
}

impl DataDir {
    pub fn open(
        path: &Path,
        topology: &Topology,
        me: NodeId,
        most_files: usize,
        hypervisor: &HypervisorWatch,
    ) -> Result<Self> {
        let path = path::absolute(path)?;
        create_durably(&path, usize::MAX)?;
        file_system::warn_of_shortcomings(&path)?;
        let lock = fs::File::open(&path)?;
        outwait_predecessor(io::ErrorKind::WouldBlock, || Ok(lock.try_lock()?))
            .context("another process is using it")?;
        // Held until the process ends, because a disk thread may be writing until then.
        std::mem::forget(lock);

        let is_a_replicas = path.join(directory::IDENTITY).is_file();
        ensure!(!is_a_replicas, "it is the directory of one replica. Give the one above it");
        let witness_of = |group: &str| witness_name(topology, me, group);
        let mut names = Vec::from_iter(topology.groups_of(me).map(|it| witness_of(&it.name)));
        // Another cluster's groups may have other names. A directory that has been renamed is in nobody's way.
        for entry in fs::read_dir(&path)? {
            let name = entry?.file_name().display().to_string();
            let (owners, is_identified) = owners_of(&path.join(&name));
            let own = topology.describe_replica_of(&name, me);
            let group = topology.groups().iter().find(|group| group.name == name);
            let is_usable = match (group, owners.first()) {
                (Some(group), owner) if group.members.contains(&me) => {
                    owner.is_none() || is_identified || owners.contains(&own)
                }
                // It has held this replica, or has lost the layout that gave it, and will fetch that again.
                (_, Some(owner)) if *owner == own => {
                    names.push(witness_of(&name));
                    true
                }
                // Replicas check whose their own directory is, but would take a missing one for lost.
                (Some(_), _) => bail!("it holds {name}, so it is another node's"),
                (None, owner) => owner.is_none_or(|it| it.split(' ').next() != Some(&name)),
            };
            ensure!(is_usable, "it holds {}, so it is another node's", owners[0]);
        }

        let runtime = RuntimeDirectory::choose(&path, &topology.file().id, &names)?;
        let of_all_clusters = runtime.path.parent().unwrap_or(&runtime.path);
        let device = Device::of(&path, of_all_clusters, most_files / FILES_PER_SPARE)?;
        let mut replicas = BTreeMap::new();
        for group in topology.groups_of(me) {
            let witness = runtime.path.join(witness_of(&group.name));
            let witness = Witness::open(&witness, hypervisor)
                .with_context(|| format!("opening {witness:?}"))?;
            let replica = ReplicaDir::of(group, &path, Some(witness.into()), &device);
            if replica.path.exists() {
                replica.check_owner(&topology.describe_replica(group, me))?;
            }
            replicas.insert(group.id, Arc::new(replica));
        }
        // Only now, so that a start that is refused changes nothing. One sync does for all the replicas' names.
        replicas.values().try_for_each(|it| create_private_directory(&it.path))?;
        let mut parents = BTreeSet::new();
        for replica in replicas.values() {
            if parents.insert(replica.path.canonicalize()?.parent().map(Path::to_owned)) {
                create_durably(&replica.path, 1)?;
            }
        }
        for group in topology.groups_of(me) {
            replicas[&group.id].claim(&topology.describe_replica(group, me))?;
        }
        let witnesses =
            BTreeMap::from_iter(replicas.iter().map(|(&id, it)| (id, it.own_witness().clone())));
        let runtime_path = runtime.path.clone();
        let keeper = WitnessKeeper::start(runtime, witnesses.values().cloned().collect())?;
        // Witnesses last as long as the boot, and so does the page cache.
        let cold =
            replicas.values().filter(|it| it.own_witness().get().is_ok_and(|it| it.is_none()));
        let cold = cold.map(|replica| replica.path.clone()).collect();
        let files = OpenFiles::new(most_files);
        let shared = replicas.into_iter().map(|(group, disk)| Ok((group, files.share(disk)?)));
        Ok(Self {
            replicas: Mutex::new(shared.collect::<Result<_>>()?),
            witnesses: Mutex::new(witnesses),
            topology: topology.clone(),
            runtime: runtime_path,
            hypervisor: hypervisor.clone(),
            path,
            me,
            files,
            device,
            cold,
            keeper,
        })
    }

    /// The directory of a replica that a later layout has given the node.
    pub fn mount(&self, topology: &Topology, group: GroupId) -> Result<Arc<dyn Disk>> {
        if let Some(disk) = locked(&self.replicas).get(&group) {
            return Ok(disk.clone());
        }
        let group = topology.group(group);
        let witness = match locked(&self.witnesses).entry(group.id) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(place) => {
                let path = self.runtime.join(witness_name(topology, self.me, &group.name));
                witness::create_directory(&self.runtime)?;
                let witness = Arc::new(Witness::open(&path, &self.hypervisor)?);
                self.keeper.add(witness.clone())?;
                place.insert(witness).clone()
            }
        };
        let replica = ReplicaDir::of(group, &self.path, Some(witness), &self.device);
        let owner = topology.describe_replica(group, self.me);
        if !replica.path.exists() {
            // A start that has lost the layout would take a directory without a label for another node's.
            let draft = replica.path.with_extension(DRAFT);
            create_private_directory(&draft)?;
            wait_for_room(|| label::put(&draft, &owner))?;
            fs::File::open(&draft)?.sync_all()?;
            fs::rename(draft, &replica.path)?;
        }
        replica.check_owner(&owner)?;
        // The data directory's own name is durable already.
        create_durably(&replica.path, 1)?;
        replica.claim(&owner)?;
        let disk = self.files.share(Arc::new(replica))?;
        locked(&self.replicas).insert(group.id, disk.clone());
        Ok(disk)
    }

    /// No replica may have the group's directory open. A failure costs only room.
    pub fn remove_if_released(&self, group: &Group) {
        let path = self.path.join(&group.name);
        let remove = || -> io::Result<()> {
            let files = ReplicaDir::of(group, &self.path, None, &self.device);
            if tenure::end_if_released(&files, group, self.me)?
                && files.list()?.len() == label::owners(&path).len()
            {
                locked(&self.replicas).remove(&group.id);
                if group.is_retired
                    && let Some(witness) = locked(&self.witnesses).remove(&group.id)
                {
                    self.keeper.forget(&witness);
                }
                fs::rename(&path, path.with_extension(DRAFT))?;
                fs::remove_dir_all(path.with_extension(DRAFT))?;
                tracing::info!(?path, "deleted a replica that another node holds now");
            }
            Ok(())
        };
        if owners_of(&path).0 == [self.topology.describe_replica(group, self.me)]
            && let Err(error) = remove()
        {
            tracing::warn!(%error, ?path, "cannot delete a replica that another node holds now");
        }
    }

    /// For when the logs have been read, which would otherwise share the disk with this.
    pub fn warm(&self, delay: Duration) -> io::Result<()> {
        warm::warm(self.cold.clone(), delay)
    }

    pub fn gauge(&self) -> ledgerline_node::Gauge {
        let path = self.path.clone();
        Box::new(move || file_system::space(&path))
    }

    pub fn disk(&self, group: GroupId) -> Arc<dyn Disk> {
        locked(&self.replicas)[&group].clone()
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the node")
}

fn witness_name(topology: &Topology, node: NodeId, group: &str) -> String {
    format!("{}.{group}", topology.node(node).name)
}

/// Whose a directory is, and whether its identity says so rather than its labels.
fn owners_of(path: &Path) -> (Vec<String>, bool) {
    match directory::owner_in(&fs::read(path.join(directory::IDENTITY)).unwrap_or_default()) {
        Some(owner) => (vec![owner], true),
        None => (label::owners(path), false),
    }
}

struct ReplicaDir {
    path: PathBuf,
    /// From when the directory has been checked and made.
    held: OnceLock<HeldPath>,
    /// `None` for a directory that is only being emptied.
    witness: Option<Arc<Witness>>,
    device: Arc<Device>,
}

impl ReplicaDir {
    fn of(group: &Group, data: &Path, witness: Option<Arc<Witness>>, device: &Arc<Device>) -> Self {
        let (path, device) = (data.join(&group.name), device.clone());
        Self { path, held: OnceLock::new(), witness, device }
    }

    fn wrap(&self, file: fs::File, access: Access) -> io::Result<Arc<dyn File>> {
        RealFile::wrap(file, access, self.device.clone())
    }

    fn own_witness(&self) -> &Arc<Witness> {
        self.witness.as_ref().expect("a replica's directory has one")
    }

    fn hold(&self) -> io::Result<()> {
        let held = HeldPath::open(&self.path, OpenOptions::new().read(true))?;
        self.held.get_or_init(|| held);
        Ok(())
    }

    /// A directory that has taken this one's place is not locked, and may be anybody's. So nothing in
    /// it is touched: the error counts as damage, and the node's restart checks what is there.
    fn own_path(&self) -> io::Result<&Path> {
        self.held.get().map_or(Ok(()), HeldPath::check).map(|()| &*self.path)
    }

    fn check_owner(&self, owner: &str) -> Result<()> {
        directory::check_owner(self, owner)?;
        match label::owners(&self.path).into_iter().find(|it| it != owner) {
            None => Ok(()),
            Some(other) => bail!(
                "{} also has files of {other}. Move those away, with their `owner.…` file",
                self.path.display()
            ),
        }
    }

    /// Once the directory bears this owner's label, whatever is in it counts as the replica's own. Its name must be durable.
    fn claim(&self, owner: &str) -> io::Result<()> {
        let path = &self.path;
        self.hold()?;
        let is_named = !label::owners(path).is_empty()
            || directory::owner_in(&directory::identity(self).unwrap_or_default()).is_some();
        if !is_named && directory::keep_unclaimed(self)? {
            tracing::error!(?path, "nothing says whose these files are: keeping them as damaged-*");
        }
        // A node must start on a full disk too.
        if let Err(error) = label::put(path, owner) {
            tracing::warn!(%error, ?path, "cannot label a directory with its owner");
        }
        Ok(())
    }
}

impl Disk for ReplicaDir {
    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(self.own_path()?)?
            .map(|entry| Ok(entry?.file_name().display().to_string()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        // Not by truncating: whoever has the old file open must still be able to read it.
        self.remove_if_there(name)?;
        let create = || private_file().create_new(true).open(self.own_path()?.join(name));
        self.wrap(wait_for_room(create)?, access)
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.wrap(
            private_file().open(self.own_path()?.join(name)).map_err(lost_if_unreadable)?,
            access,
        )
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        wait_for_room(|| self.rename_if_room(from, to))
    }

    fn rename_if_room(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.own_path()?.join(from), self.path.join(to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<bool> {
        Ok(fs::hard_link(self.own_path()?.join(from), self.path.join(to)).is_ok())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        // Without a handle, the removal would free all of its room at once.
        let handle = private_file().open(self.own_path()?.join(name));
        // A file system that copies on write may need room even for this.
        wait_for_room(|| fs::remove_file(self.own_path()?.join(name)))?;
        handle.into_iter().for_each(|file| self.device.freeing.close(file));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(self.own_path()?)?.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        file_system::space(&self.path)
    }

    fn can_punch_holes(&self) -> bool {
        let identity = private_file().open(self.path.join(directory::IDENTITY));
        identity.map_or(true, |file| os::can_punch_holes(&file))
    }

    fn witness(&self) -> io::Result<Option<Vec<u8>>> {
        self.own_witness().get()
    }

    fn is_witness_a_copy(&self) -> io::Result<bool> {
        self.own_witness().is_a_copy()
    }

    fn set_witness(&self, witness: Option<&[u8]>) -> io::Result<()> {
        self.own_witness().set(witness)
    }
}

fn private_file() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    options
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    wait_for_room(|| DirBuilder::new().recursive(true).mode(0o700).create(path))
}

/// A synced file is of no use if a power loss can take its directory. One that exists already may have
/// been made by a process that was killed before it synced, so every start syncs so many of those above it.
fn create_durably(path: &Path, levels: usize) -> io::Result<()> {
    create_private_directory(path)?;
    let path = path.canonicalize()?;
    let device = path.metadata()?.dev();
    // Side by side, since each can take a flush of the disk, and nothing is written until all are done.
    thread::scope(|scope| {
        let mut syncs = Vec::new();
        for parent in path.ancestors().skip(1).take(levels) {
            // What a file system is mounted on does not matter to the files in it.
            if parent.metadata()?.dev() != device {
                break;
            }
            let sync = move || fs::File::open(parent)?.sync_all();
            syncs.push((parent, thread::Builder::new().spawn_scoped(scope, sync)?));
        }
        for (parent, sync) in syncs {
            match sync.join().expect("a panic stops the node") {
                Err(error) if is_somebody_elses(parent, &error) => break,
                result => result?,
            }
        }
        Ok(())
    })
}

/// No earlier start can have made anything in a directory that it may not write to, or above it.
fn is_somebody_elses(directory: &Path, error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
        || rustix::fs::access(directory, rustix::fs::Access::WRITE_OK).is_err()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use ledgerline_storage::PAGE_BYTES;

    use super::*;

    fn replica_in(dir: &Path) -> ReplicaDir {
        let path = dir.join("data/replica");
        create_durably(&path, usize::MAX).unwrap();
        let witness =
            Some(Witness::open(&dir.join("witness"), &Default::default()).unwrap().into());
        let device = Device::of(&path, dir, 8).unwrap();
        ReplicaDir { path, held: OnceLock::new(), witness, device }
    }

    #[test]
    fn both_kinds_of_file_read_back_what_was_written() {
        let dir = tempfile::tempdir().unwrap();
        let disk = replica_in(dir.path());
        let bytes: Vec<u8> = (0..700 * PAGE_BYTES + 1).map(|_| fastrand::u8(..)).collect();
        // Not aligned in memory, and longer than the pieces in which either kind is written.
        let (first, second) = bytes[1..].split_at(3 * PAGE_BYTES);
        for access in [Access::Log, Access::Bulk] {
            let file = disk.create("file", access).unwrap();
            file.write_at(0, first).unwrap();
            file.write_at(first.len() as u64, second).unwrap();
            file.sync().unwrap();

            let file = disk.open("file", access).unwrap();
            let mut read = vec![0; file.size().unwrap() as usize];
            file.read_at(0, &mut read).unwrap();
            assert!(read == bytes[1..]);
            let past_the_end = file.read_at(PAGE_BYTES as u64, &mut read).unwrap_err();
            assert_eq!(past_the_end.kind(), io::ErrorKind::UnexpectedEof);
        }
    }

    /// A file system that keeps everything in memory never misses, and passes the first half trivially.
    #[cfg(target_os = "linux")]
    #[test]
    fn a_read_that_does_not_wait_gives_all_of_the_bytes_or_says_that_it_has_not() {
        let dir = tempfile::tempdir().unwrap();
        let disk = replica_in(dir.path());
        let bytes: Vec<u8> = (0..64 * PAGE_BYTES).map(|_| fastrand::u8(1..)).collect();
        let file = disk.create("run", Access::Bulk).unwrap();
        file.write_at(0, &bytes).unwrap();
        file.sync().unwrap();
        let same = fs::File::open(disk.path.join("run")).unwrap();
        rustix::fs::fadvise(&same, PAGE_BYTES as u64, None, rustix::fs::Advice::DontNeed).unwrap();

        let mut read = vec![0; bytes.len()];
        assert!(!file.read_if_cached(0, &mut read).unwrap() || read == bytes);
        file.read_at(0, &mut vec![0; bytes.len()]).unwrap();
        assert!(file.read_if_cached(0, &mut read).unwrap() && read == bytes);
        assert!(!file.read_if_cached(1, &mut read).unwrap_or(false));
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_directory_knows_whether_it_can_have_holes_and_asking_changes_no_file() {
        let dir = tempfile::tempdir().unwrap();
        let disk = replica_in(dir.path());
        directory::write_identity(&disk, b"mine").unwrap();
        let run = disk.create("run", Access::Bulk).unwrap();
        run.write_at(0, &[1; 2 * PAGE_BYTES]).unwrap();
        assert_eq!(disk.can_punch_holes(), run.punch_below(PAGE_BYTES as u64).is_ok());
        assert_eq!(directory::identity(&disk).unwrap(), b"mine");
    }

    /// An error would have the start set the good files aside too, and then fail again.
    #[test]
    fn a_file_that_was_set_aside_and_cannot_be_opened_counts_as_empty() {
        let dir = tempfile::tempdir().unwrap();
        let disk = replica_in(dir.path());
        fs::write(disk.path.join("damaged-1-run-0"), "rows").unwrap();
        std::os::unix::fs::symlink("nowhere", disk.path.join("damaged-1-run-1")).unwrap();
        assert_eq!(directory::survey_set_aside(&disk).unwrap().other_bytes, Some(4));
    }

    #[test]
    fn a_replaced_file_stays_readable_and_everything_is_private() {
        let dir = tempfile::tempdir().unwrap();
        let disk = replica_in(dir.path());
        let old = disk.create("run", Access::Bulk).unwrap();
        old.write_at(0, b"old").unwrap();
        assert_eq!(disk.create("run", Access::Bulk).unwrap().size().unwrap(), 0);
        assert_eq!(old.size().unwrap(), 3);

        let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!((mode(&disk.path), mode(&disk.path.join("run"))), (0o700, 0o600));
    }
}
