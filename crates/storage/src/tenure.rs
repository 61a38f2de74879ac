//! Which of a node's [tenures](ledgerline_model::layout::Tenure) in a group a directory is from, and its end.
//!
//! An empty file, `tenure-N`, says so. A first holder's directory has none.

use std::io;

use ledgerline_model::{Group, NodeId, Timestamp};

use crate::directory::{self, BALLAST, IDENTITY, LOSS, MERGE_BALLAST, OVERRULED, TRAIL};
use crate::disk::numbered;
use crate::{Access, Disk, bequest};

const PREFIX: &str = "tenure-";
/// An empty file. See [`freeze`].
const FROZEN: &str = "bequeathed";
/// See [`keep_witness`].
const KEPT_WITNESS: &str = "last-witness";

fn since(disk: &dyn Disk) -> io::Result<Timestamp> {
    Ok(Timestamp(numbered(disk, PREFIX)?.into_iter().max().unwrap_or(0)))
}

/// Readies the directory for this tenure. An earlier one's files are set aside, since their votes and marks
/// may be another member's. Returns false, and changes nothing, if the directory is from a later one,
/// or has been offered to a successor.
pub fn begin(disk: &dyn Disk, tenure: Timestamp) -> io::Result<bool> {
    let found = since(disk)?;
    if found < tenure {
        disk.remove_if_there(FROZEN)?;
        disk.remove_if_there(KEPT_WITNESS)?;
        directory::condemn(disk)?;
        disk.create(&format!("{PREFIX}{}", tenure.0), Access::Bulk)?.sync()?;
        disk.sync()?;
    }
    Ok(found <= tenure && !has(disk, FROZEN)?)
}

fn has(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|it| it == name))
}

/// Lets a former holder's witness outlast a reboot: saves it in the directory, or else takes it from there.
///
/// A witness lives elsewhere because a copy of the directory could be from before later promises. But there are none
/// after this, unless a stale layout has the replica take part again. It must then [drop it](drop_kept_witness) first.
pub fn keep_witness(disk: &dyn Disk) -> io::Result<()> {
    let is_kept = has(disk, KEPT_WITNESS)?;
    match disk.witness()? {
        None if is_kept => match directory::read_small(disk, KEPT_WITNESS) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(()),
            kept => disk.set_witness(Some(&kept?)),
        },
        Some(witness) if !is_kept && !disk.is_witness_a_copy()? => {
            let Some(file) = disk.create_if_room(KEPT_WITNESS, &witness)? else { return Ok(()) };
            file.sync()?;
            disk.sync()
        }
        _ => Ok(()),
    }
}

pub fn has_kept_witness(disk: &dyn Disk) -> io::Result<bool> {
    has(disk, KEPT_WITNESS)
}

pub fn drop_kept_witness(disk: &dyn Disk) -> io::Result<()> {
    disk.remove_if_there(KEPT_WITNESS)?;
    disk.sync()
}

/// Its successor is about to copy the directory, so not even a stale layout may have it opened again.
/// Returns false unless it is from this tenure, and has the room.
pub(crate) fn freeze(disk: &dyn Disk, tenure: Timestamp) -> io::Result<bool> {
    if since(disk)? != tenure {
        return Ok(false);
    }
    let Some(mark) = disk.create_if_room(FROZEN, &[])? else { return Ok(false) };
    mark.sync()?;
    disk.sync().map(|()| true)
}

/// Deletes the node's files if the group has released it, apart from those that are kept for an operator.
/// Returns whether it has. No replica may have the directory open.
pub fn end_if_released(disk: &dyn Disk, group: &Group, node: NodeId) -> io::Result<bool> {
    if !group.has_released(node, since(disk)?) {
        return Ok(false);
    }
    end(disk).map(|()| true)
}

fn end(disk: &dyn Disk) -> io::Result<()> {
    // First, so that what a crash leaves is never taken for a replica.
    disk.remove_if_there(IDENTITY)?;
    disk.sync()?;
    let is_waste = |name: &&String| {
        directory::holds_data(name)
            || [LOSS, TRAIL, OVERRULED].iter().any(|prefix| name.starts_with(prefix))
            || [BALLAST, MERGE_BALLAST, FROZEN, KEPT_WITNESS].contains(&name.as_str())
    };
    disk.list()?.iter().filter(is_waste).try_for_each(|name| disk.remove(name))?;
    bequest::discard(disk)?;
    directory::remove_set_aside(disk)?;
    for number in numbered(disk, PREFIX)? {
        disk.remove(&format!("{PREFIX}{number}"))?;
    }
    disk.sync()
}
