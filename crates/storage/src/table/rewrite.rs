//! The work of a flush, or of one step of a merge: copying the rows that are still needed to a run.

use std::{io, sync::Arc};

use ledgerline_protocol::probe;

use super::run::{BlockSpec, Front, Run, Writer};
use super::{batches::Pointers, cursor::Cursor};
use crate::{Disk, Fault, yielding};

/// What the table's owner still needs.
#[derive(Clone)]
pub struct Retention {
    /// Judges each key's values, newest first.
    pub sieve: Arc<Sieve>,
    /// Runs with only families below this one are dropped whole.
    pub lowest_family: u64,
}

impl Retention {
    pub fn everything() -> Self {
        Self { sieve: Arc::new(|_, _| Verdict::Keep), lowest_family: 0 }
    }
}

pub type Sieve = dyn Fn(&[u8], &[u8]) -> Verdict + Send + Sync;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Keep,
    /// Keep this value, and none older.
    KeepLast,
    /// This value and the older ones amount to nothing. It is kept only to hide them.
    Tombstone,
}

pub struct Rewrite {
    pub disk: Arc<dyn Disk>,
    pub name: u64,
    pub blocks: BlockSpec,
    pub retention: Retention,
    /// The table has no older rows than these, so a tombstone has nothing to hide.
    pub is_oldest: bool,
    /// The run ends with the key that takes it to this size.
    pub run_bytes: u64,
}

/// To wait for room would hold on to the last of it, which the log needs in order to free any.
pub struct NoRoom;

impl Rewrite {
    /// Leaves the cursor at the first key that it has not dealt with. If it keeps no row, is
    /// told to stop, or finds the disk full, it leaves no file.
    pub fn run(
        &self,
        front: Option<(Front, Pointers)>,
        cursor: &mut Cursor,
        must_stop: impl Fn() -> bool,
    ) -> Result<Result<Option<Run>, NoRoom>, Fault> {
        match self.write(front, cursor, must_stop) {
            Err(Fault::Io(error)) if error.kind() == io::ErrorKind::StorageFull => {
                self.disk.remove_if_there(&Run::file_name(self.name))?;
                Ok(Err(NoRoom))
            }
            result => result.map(Ok),
        }
    }

    fn write(
        &self,
        front: Option<(Front, Pointers)>,
        cursor: &mut Cursor,
        must_stop: impl Fn() -> bool,
    ) -> Result<Option<Run>, Fault> {
        let (mut front, pointers) = front.unzip();
        let mut writer: Option<Writer> = None;
        let mut finished_key = Vec::new();
        while let Some((key, value)) = cursor.row() {
            if must_stop() {
                writer.map(|_| self.disk.remove(&Run::file_name(self.name))).transpose()?;
                return Ok(None);
            }
            if writer
                .as_ref()
                .is_some_and(|it| it.bytes() >= self.run_bytes && it.last_key() != key)
            {
                break;
            }
            yielding::after(key.len() + value.len());
            let verdict = (self.retention.sieve)(key, value);
            if verdict == Verdict::Tombstone && self.is_oldest {
                probe!("a tombstone is dropped");
            } else {
                let writer = match &mut writer {
                    Some(writer) => writer,
                    none => none.insert(Writer::create(
                        &*self.disk,
                        self.name,
                        front.take(),
                        self.blocks,
                    )?),
                };
                match pointers.as_ref().and_then(|it| it.to(value)) {
                    Some(pointer) => writer.push_pointer(key, pointer)?,
                    None => writer.push(key, value, cursor.own_block())?,
                }
            }
            if verdict == Verdict::Keep {
                cursor.advance()?;
            } else {
                key.clone_into(&mut finished_key);
                cursor.skip(&finished_key)?;
            }
        }
        Ok(writer.map(|writer| writer.finish(&*self.disk)).transpose()?)
    }
}
