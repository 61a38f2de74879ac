//! An empty file whose name says whose a replica's directory is, for when its identity is lost.
//!
//! A node sets aside the files of a directory that has no intact identity, and deletes them once it has
//! caught up. If they are another cluster's, they may be its last copy. Damage to what files hold leaves a name alone.

use std::{fs, io, path::Path};

use super::private_file;

const PREFIX: &str = "owner.";

/// Whom the labels in a directory name. There are none if it cannot be listed.
pub fn owners(directory: &Path) -> Vec<String> {
    let names = fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.file_name());
    names.filter_map(|name| Some(name.to_str()?.strip_prefix(PREFIX)?.replace('+', " "))).collect()
}

/// It does not wait for room, and is synced when the replica opens its log.
pub fn put(directory: &Path, owner: &str) -> io::Result<()> {
    let path = directory.join(format!("{PREFIX}{}", owner.replace(' ', "+")));
    private_file().create(true).open(path).map(drop)
}
