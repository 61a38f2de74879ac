//! A checkpoint apart from its replica, and the first replicas of a group that is restored from one.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_model::Term;
use ledgerline_storage::table::{LayerInfo, RunInfo};
use ledgerline_storage::{Disk, Fault, Log, PAGE_BYTES, SegmentSpec, directory};
use serde::{Deserialize, Serialize};

use crate::basics::Position;
use crate::durable::manifest::Manifest;
use crate::durable::record::{DurableState, Record};

/// Archives hold these, so the encoding is frozen.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    /// Of the last entry that it has.
    pub index: u64,
    pub runs: Vec<RunInfo>,
    pub layers: Vec<LayerInfo>,
    /// The owner's.
    pub state: Bytes,
}

impl Image {
    /// That of a restored group's first checkpoint.
    pub const FIRST_INDEX: u64 = 1;

    pub(crate) fn of(manifest: &Manifest) -> Self {
        let Manifest { position, runs, layers, state, .. } = manifest.clone();
        Self { index: position.index, runs, layers, state }
    }

    /// Makes a directory that has no log into that of a replica which has this checkpoint, and has rebooted.
    /// `copy_runs` must put the runs there. `owner` is from [`describe_replica`](ledgerline_model::Topology::describe_replica).
    pub fn install(
        &self,
        disk: &Arc<dyn Disk>,
        (owner, salt): (&str, u64),
        Term(term): Term,
        copy_runs: impl FnOnce() -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let salt = directory::occupy(&**disk, owner, salt)?;
        copy_runs()?;
        let spec = SegmentSpec { bytes: PAGE_BYTES as u64, is_filled: false };
        let (mut log, ..) = Log::open(disk.clone(), salt, 1, spec)?;
        let Self { index, runs, layers, state } = self.clone();
        let position = Position { term, index };
        let manifest = Manifest { position, runs, layers, state, ..Manifest::default() };
        log.append(&Record::Checkpoint { manifest, base: position, first_frame: 1, copied: None });
        log.append(&Record::DurableState(DurableState::in_term(term).into()));
        let (bytes, write) = log.write(false);
        write.run()?;
        // A log that is filled ahead takes a file that ends with its last frame for one that was cut short.
        let file = disk.open("log-0", ledgerline_storage::Access::Log)?;
        file.write_at(bytes, &[0; PAGE_BYTES])?;
        Ok(file.sync()?)
    }
}
