//! Whose directory this is, and what happens to one that is damaged.
//!
//! A directory is in use exactly while it has an intact identity file. Without one, whatever else
//! it holds is set aside rather than deleted, because it might be the last copy of something.

use std::io;

use ledgerline_protocol::{codec, probe};
use serde::{Deserialize, Serialize};

use crate::{Access, Disk, Fault, seal, unseal};

const IDENTITY: &str = "identity";
const SET_ASIDE: &str = "damaged-";
const FORMAT: u32 = 8;

#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    owner: String,
    salt: u64,
}

/// Takes the directory for `owner`, starting it afresh unless it is in use. Returns its salt: a
/// secret that keeps an application's data from ever passing for a frame of the log.
pub fn occupy(disk: &dyn Disk, owner: &str, fresh_salt: u64) -> Result<u64, Fault> {
    let names = disk.list()?;
    if names.iter().any(|name| name == IDENTITY) {
        let file = disk.open(IDENTITY, Access::Bulk)?;
        let mut bytes = vec![0; file.size()?.min(4096) as usize];
        file.read_at(0, &mut bytes)?;
        match unseal(&bytes).and_then(|bytes| codec::decode::<Identity>(bytes).ok()) {
            Some(found) if found.format != FORMAT => {
                return Err(Fault::Foreign(format!("it has format {}", found.format)));
            }
            Some(found) if found.owner != owner => {
                return Err(Fault::Foreign(format!("it holds {}, not {owner}", found.owner)));
            }
            Some(found) => return Ok(found.salt),
            None => condemn(disk)?,
        }
    }
    for name in names.iter().filter(|name| name.starts_with("log-") || name.starts_with("run-")) {
        disk.rename(name, &format!("{SET_ASIDE}{name}"))?;
    }
    disk.sync()?;

    let identity = Identity { format: FORMAT, owner: owner.into(), salt: fresh_salt };
    let mut bytes = codec::encode(&identity);
    seal(&mut bytes, 0);
    let file = disk.create("identity.new", Access::Bulk)?;
    file.write_at(0, &bytes)?;
    file.sync()?;
    disk.rename("identity.new", IDENTITY)?;
    disk.sync()?;
    Ok(fresh_salt)
}

/// Marks the directory as damaged, so that the next [`occupy`] starts afresh.
pub fn condemn(disk: &dyn Disk) -> io::Result<()> {
    probe!("a directory is condemned");
    disk.rename(IDENTITY, &format!("{SET_ASIDE}{IDENTITY}"))?;
    disk.sync()
}

/// Files that an earlier, damaged life left behind.
pub fn set_aside(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.starts_with(SET_ASIDE)).collect())
}

/// For good: otherwise a power cut could bring them back.
pub fn remove_set_aside(disk: &dyn Disk) -> io::Result<()> {
    let names = set_aside(disk)?;
    names.iter().try_for_each(|name| disk.remove(name))?;
    if names.is_empty() { Ok(()) } else { disk.sync() }
}

/// The numbers of the files named `<prefix><number>`.
pub(crate) fn numbered(disk: &dyn Disk, prefix: &str) -> io::Result<Vec<u64>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect())
}
