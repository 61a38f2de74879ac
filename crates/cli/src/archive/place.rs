//! Where an archive is: in a directory, or in S3.

use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::sync::Arc;
use std::{fmt, fs::DirBuilder, path::PathBuf, str::FromStr};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use ledgerline_archive::{Archive, Place, Whereabouts};
use ledgerline_model::partition_hash;
use object_store::{Error, GetResult, ObjectStore, ObjectStoreExt, PutMode};
use object_store::{local::LocalFileSystem, path::Path, prefix::PrefixStore};
use tokio::{task::spawn_blocking, time::timeout};

use super::{drafts, s3};

#[derive(Clone)]
pub enum Address {
    Directory(PathBuf),
    S3 { bucket: String, prefix: Path },
}

pub struct Objects {
    /// For lists and removals too.
    reads: Arc<dyn ObjectStore>,
    writes: Arc<dyn ObjectStore>,
    address: Address,
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once("://") {
            None if !text.is_empty() => Ok(Self::Directory(text.into())),
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                ensure!(!bucket.is_empty(), "it names no bucket");
                Ok(Self::S3 { bucket: bucket.into(), prefix: Path::parse(prefix)? })
            }
            _ => bail!("a place is a directory, or s3://BUCKET/PREFIX"),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(f),
            Self::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

impl Address {
    /// Only its owner can read a directory that this makes.
    pub fn make(&self) -> Result<Objects> {
        if let Self::Directory(path) = self {
            DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        }
        self.objects()
    }

    pub async fn open(&self, without: &[String]) -> Result<Archive<Objects>> {
        let archive = async { Archive::open(self.objects()?, without).await };
        archive.await.with_context(|| self.to_string())
    }

    fn objects(&self) -> Result<Objects> {
        // A link may be moved meanwhile, and reads and writes must still go to one directory.
        let address = match self {
            Self::Directory(path) => Self::Directory(path.canonicalize()?),
            Self::S3 { .. } => self.clone(),
        };
        let [reads, writes]: [Arc<dyn ObjectStore>; 2] = match &address {
            Self::Directory(path) => {
                let files = Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true));
                [files.clone(), files]
            }
            Self::S3 { bucket, prefix } => [s3::for_reads(bucket)?, s3::for_writes(bucket)?]
                .map(|it| Arc::new(PrefixStore::new(it, prefix.clone())) as _),
        };
        Ok(Objects { reads, writes, address })
    }
}

impl Objects {
    /// Returns false if a file that it may not replace is in the way.
    async fn write(&self, name: &str, content: Bytes, mode: PutMode) -> Result<bool> {
        if let Address::Directory(root) = self.address.clone() {
            let (name, may_replace) = (name.to_owned(), mode == PutMode::Overwrite);
            let write = move || drafts::write(&root, &name, &content, may_replace);
            return Ok(spawn_blocking(write).await??);
        }
        let (path, patience) = (name.into(), s3::time_to_write(content.len()));
        let put = self.writes.put_opts(&path, content.into(), mode.clone().into());
        match timeout(patience, put).await.context("S3 did not answer in time")? {
            Err(Error::AlreadyExists { .. }) if mode == PutMode::Create => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }
}

impl Place for Objects {
    fn whereabouts(&self) -> Result<Option<Whereabouts>> {
        let name = partition_hash(&self.address.to_string());
        let number = match &self.address {
            Address::Directory(root) => root.metadata()?.ino(),
            Address::S3 { .. } => name,
        };
        Ok(Some(Whereabouts { name, number }))
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let content = match self.address {
            Address::Directory(_) => self.reads.get(&name.into()).and_then(GetResult::bytes).await,
            Address::S3 { .. } => s3::download(&*self.reads, &name.into()).await,
        };
        match content {
            Err(Error::NotFound { .. }) => Ok(None),
            content => Ok(Some(content?)),
        }
    }

    async fn has(&self, name: &str) -> Result<bool> {
        // A file that was cut short may have no first byte.
        if let Address::Directory(root) = &self.address {
            let path = root.join(name);
            return Ok(spawn_blocking(move || path.try_exists()).await??);
        }
        match self.reads.get_range(&name.into(), 0..1).await {
            Err(Error::NotFound { .. }) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    }

    async fn put(&self, name: &str, content: Bytes) -> Result<()> {
        self.write(name, content, PutMode::Overwrite).await.map(drop)
    }

    async fn create(&self, name: &str, content: Bytes) -> Result<bool> {
        self.write(name, content, PutMode::Create).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<String>> {
        Ok(self
            .reads
            .list(Some(&directory.into()))
            .map_ok(|it| it.location.into())
            .try_collect()
            .await?)
    }

    async fn remove(&self, names: Vec<String>) -> Result<()> {
        let paths = stream::iter(names).map(|name| Ok(Path::parse(name)?)).boxed();
        Ok(self.reads.delete_stream(paths).try_for_each(async |_| Ok(())).await?)
    }

    async fn remove_drafts(&self, of: fn(&str) -> bool) -> Result<usize> {
        let Address::Directory(root) = self.address.clone() else { return Ok(0) };
        Ok(spawn_blocking(move || drafts::remove(&root, of)).await??)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_copy_of_an_archive_has_holds_of_its_own_and_one_that_is_renamed_keeps_them() {
        let dir = tempfile::tempdir().unwrap();
        let [first, copy, renamed] = ["first", "copy", "renamed"].map(|it| dir.path().join(it));
        let reader_of = async |path: &PathBuf| {
            let (id, cluster, retention) = (7, "shop".into(), Default::default());
            let identity =
                ledgerline_archive::Identity { id, cluster, retention, is_secure: false };
            let address = Address::Directory(path.clone());
            let reader = Archive::open_for(address.make().unwrap(), identity).await.unwrap().reader;
            assert_eq!(address.open(&[]).await.unwrap().reader, reader);
            reader
        };
        assert_eq!(reader_of(&first).await, 7);
        assert!(
            std::process::Command::new("cp")
                .arg("-r")
                .args([&first, &copy])
                .status()
                .unwrap()
                .success()
        );
        let of_the_copy = reader_of(&copy).await;
        std::fs::rename(&first, &renamed).unwrap();
        assert!(of_the_copy != 7 && reader_of(&copy).await == of_the_copy);
        assert_eq!(reader_of(&renamed).await, 7);
    }

    /// The root of a disk, so that all have one inode.
    struct Mounted {
        place: Objects,
        name: u64,
        is_full: bool,
    }

    impl Place for Mounted {
        fn whereabouts(&self) -> Result<Option<Whereabouts>> {
            Ok(Some(Whereabouts { name: self.name, number: 2 }))
        }
        async fn get(&self, name: &str) -> Result<Option<Bytes>> {
            self.place.get(name).await
        }
        async fn put(&self, name: &str, content: Bytes) -> Result<()> {
            anyhow::ensure!(!self.is_full, "no space left");
            self.place.put(name, content).await
        }
        async fn create(&self, name: &str, content: Bytes) -> Result<bool> {
            self.place.create(name, content).await
        }
        async fn list(&self, directory: &str) -> Result<Vec<String>> {
            self.place.list(directory).await
        }
        async fn remove(&self, names: Vec<String>) -> Result<()> {
            self.place.remove(names).await
        }
    }

    #[tokio::test]
    async fn copies_at_two_disks_roots_have_two_holds_and_a_full_one_opens_at_another_path() {
        let identity = || {
            let (id, cluster, retention) = (7, "shop".into(), Default::default());
            ledgerline_archive::Identity { id, cluster, retention, is_secure: false }
        };
        let mut readers = Vec::new();
        for name in [1, 2] {
            let dir = tempfile::tempdir().unwrap();
            let place = || Address::Directory(dir.path().into()).make().unwrap();
            Archive::open_for(place(), identity()).await.unwrap();
            let reader_at = async |name, is_full| {
                let mounted = Mounted { place: place(), name, is_full };
                Archive::open_for(mounted, identity()).await.map(|it| it.reader)
            };
            assert!(reader_at(name, true).await.is_err(), "a new number must be saved");
            readers.push(reader_at(name, false).await.unwrap());
            assert_eq!(reader_at(9, true).await.ok().as_ref(), readers.last());
        }
        assert!(readers[0] != readers[1] && !readers.contains(&7), "{readers:?}");
    }

    #[tokio::test]
    async fn a_directory_stays_the_same_though_the_link_that_named_it_is_moved() {
        let [links, monday, tuesday] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let link = links.path().join("current");
        std::os::unix::fs::symlink(&monday, &link).unwrap();
        let place = Address::Directory(link.clone()).make().unwrap();
        std::fs::remove_file(&link).unwrap();
        std::os::unix::fs::symlink(&tuesday, &link).unwrap();
        place.put("head", "new".into()).await.unwrap();
        assert_eq!([monday, tuesday].map(|it| it.path().join("head").exists()), [true, false]);
    }
}
