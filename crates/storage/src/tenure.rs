//! Which of a node's [tenures](ledgerline_model::layout::Tenure) in a group a directory is from, and its end.
//!
//! An empty file, `tenure-N`, says so. A first holder's directory has none.

use std::io;

use ledgerline_model::{Group, NodeId, Timestamp};

use crate::directory::{self, BALLAST, IDENTITY, LOSS, MERGE_BALLAST, OVERRULED, TRAIL};
use crate::disk::numbered;
use crate::{Access, Disk};

const PREFIX: &str = "tenure-";

fn since(disk: &dyn Disk) -> io::Result<Timestamp> {
    Ok(Timestamp(numbered(disk, PREFIX)?.into_iter().max().unwrap_or(0)))
}

/// Readies the directory for this tenure. An earlier one's files are set aside, since their votes and marks
/// may be another member's. Returns false, and changes nothing, if the directory is from a later one.
pub fn begin(disk: &dyn Disk, tenure: Timestamp) -> io::Result<bool> {
    let found = since(disk)?;
    if found < tenure {
        directory::condemn(disk)?;
        disk.create(&format!("{PREFIX}{}", tenure.0), Access::Bulk)?.sync()?;
        disk.sync()?;
    }
    Ok(found <= tenure)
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
            || [BALLAST, MERGE_BALLAST].contains(&name.as_str())
    };
    disk.list()?.iter().filter(is_waste).try_for_each(|name| disk.remove(name))?;
    directory::remove_set_aside(disk)?;
    for number in numbered(disk, PREFIX)? {
        disk.remove(&format!("{PREFIX}{number}"))?;
    }
    disk.sync()
}
