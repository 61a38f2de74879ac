//! Copying a former holder's directory, as it left it, into its successor's.
//!
//! The copies are made under other names, beside the successor's own empty log, and then take its place.

use std::{io, sync::Arc};

use bytes::Bytes;
use ledgerline_model::Timestamp;
use serde::{Deserialize, Serialize};

use crate::directory::{self, IDENTITY};
use crate::disk::number_after;
use crate::{Access, Disk, Fault, File, Log, Provenance, SegmentSpec, log, tenure};

const COPY: &str = "inherited-";

/// What a former holder has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Will {
    /// Random. The directory may have been exchanged between two wills.
    pub id: u64,
    salt: u64,
    /// Otherwise the files count as an old disk.
    is_believed: bool,
    /// With their sizes.
    files: Vec<(String, u64)>,
}

/// How far a copy has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    file: usize,
    offset: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub place: Place,
    bytes: Bytes,
}

/// The successor's side.
pub struct Inheritance {
    pub will: Will,
    pub place: Place,
    open: Option<Arc<dyn File>>,
}

fn is_passed_on(name: &str) -> bool {
    ["log-", "run-"].iter().any(|prefix| number_after(prefix, name).is_some())
}

impl Will {
    /// `None` unless the directory is from that tenure. No replica may have it open, and none will again.
    pub fn draw_up(
        disk: &Arc<dyn Disk>,
        since: Timestamp,
        id: u64,
        needs_a_witness: bool,
    ) -> Result<Option<Self>, Fault> {
        let salt = directory::salt(&**disk)?;
        if !tenure::freeze(&**disk, since)? {
            return Ok(None);
        }
        tenure::keep_witness(&**disk)?;
        let spec = SegmentSpec { bytes: 0, is_filled: false };
        let is_believed = match Log::open(disk.clone(), salt, id, spec)?.2 {
            Provenance::Current => true,
            Provenance::Unknown => !needs_a_witness,
            Provenance::Behind => false,
        };
        let mut files = Vec::new();
        for name in disk.list()?.into_iter().filter(|name| is_passed_on(name)) {
            let size = disk.open(&name, Access::Bulk)?.size()?;
            files.push((name, size));
        }
        Ok(Some(Self { id, salt, is_believed, files }))
    }

    pub fn read(&self, disk: &dyn Disk, place: Place, most: usize) -> io::Result<Option<Piece>> {
        let Some((name, size)) = self.files.get(place.file) else { return Ok(None) };
        let Some(left) = size.checked_sub(place.offset) else { return Ok(None) };
        let mut bytes = vec![0; left.min(most as u64) as usize];
        disk.open(name, Access::Bulk)?.read_at(place.offset, &mut bytes)?;
        Ok(Some(Piece { place, bytes: bytes.into() }))
    }
}

impl Inheritance {
    /// `None` if the will names a file that is no part of a log or a table.
    pub fn new(will: Will) -> Option<Self> {
        let is_fit =
            !will.files.is_empty() && will.files.iter().all(|(name, _)| is_passed_on(name));
        is_fit.then(|| Self { will, place: Place::default(), open: None })
    }

    pub fn is_complete(&self) -> bool {
        self.place.file == self.will.files.len()
    }

    /// The files are to count as an old disk, whatever their witness says.
    pub fn distrust(&mut self) {
        self.will.is_believed = false;
    }

    /// The piece must be the next. Without room for it, all is given up.
    pub fn add(mut self, disk: &dyn Disk, piece: &Piece) -> io::Result<Option<Self>> {
        if self.place == Place::default() {
            discard(disk)?;
            let bytes = self.will.files.iter().fold(0, |sum: u64, it| sum.saturating_add(it.1));
            if bytes > disk.space()?.free_bytes {
                return Ok(None);
            }
        }
        match self.write(disk, &piece.bytes) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                discard(disk).map(|()| None)
            }
            result => result.map(|()| Some(self)),
        }
    }

    fn write(&mut self, disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
        let (name, size) = &self.will.files[self.place.file];
        let create = || disk.create(&format!("{COPY}{name}"), Access::Bulk);
        let file = self.open.take().map_or_else(create, Ok)?;
        file.write_if_room(self.place.offset, bytes)?;
        self.place.offset += bytes.len() as u64;
        if self.place.offset < *size {
            self.open = Some(file);
            return Ok(());
        }
        self.place = Place { file: self.place.file + 1, offset: 0 };
        file.sync()
    }

    /// The directory then opens as after a reboot, or as an old disk if the will is not believed.
    /// A crash leaves it without an identity, so that it is started afresh.
    pub fn install(self, disk: &dyn Disk, owner: &str) -> io::Result<()> {
        disk.remove_if_there(IDENTITY)?;
        disk.sync()?;
        disk.list()?.iter().filter(|it| is_passed_on(it)).try_for_each(|it| disk.remove(it))?;
        for (name, _) in &self.will.files {
            disk.rename(&format!("{COPY}{name}"), name)?;
        }
        disk.sync()?;
        if self.will.is_believed { disk.set_witness(None) } else { log::witness_nothing(disk) }?;
        directory::identify(disk, owner, self.will.salt)
    }
}

/// Removes the copies that have not been installed.
pub fn discard(disk: &dyn Disk) -> io::Result<()> {
    let is_copy = |name: &&String| name.strip_prefix(COPY).is_some_and(is_passed_on);
    disk.list()?.iter().filter(is_copy).try_for_each(|name| disk.remove_if_there(name))
}
