//! The names of an archive's files.

use ledgerline_model::{GroupId, Timestamp};

pub(super) const IDENTITY: &str = "identity";
pub(super) const IDENTITY_COPY: &str = "layouts/identity";
pub const IDENTITIES: [&str; 2] = [IDENTITY, IDENTITY_COPY];
pub(super) const LAYOUT_COPY: &str = ".copy";
pub const HEAD: &str = "head";

pub fn segment_name(number: u64) -> String {
    format!("log/{number:012}")
}

pub fn base_name(number: u64) -> String {
    format!("bases/{number:06}")
}

pub fn floor_name(number: u64) -> String {
    format!("pruned/{number:06}")
}

pub fn floor_number(name: &str) -> Option<u64> {
    number_in(name).filter(|&it| floor_name(it) == name)
}

pub fn segment_number(name: &str) -> Option<u64> {
    number_in(name).filter(|&it| segment_name(it) == name)
}

pub fn base_number(name: &str) -> Option<u64> {
    number_in(name).filter(|&it| base_name(it) == name)
}

/// `None` unless it is exactly the name of a piece.
pub fn base_of_piece(name: &str) -> Option<u64> {
    let fields = Vec::from_iter(name.rsplit('/').next()?.split('-'));
    let [group, hash, bytes, piece] = fields[..] else { return None };
    let (group, hash) = (GroupId(group.parse().ok()?), u64::from_str_radix(hash, 16).ok()?);
    let (bytes, piece) = (bytes.parse().ok()?, piece.parse().ok()?);
    number_in(name).filter(|&base| piece_name(base, group, hash, bytes, piece) == name)
}

/// Whether an archive could have a file of exactly this name.
pub fn is_own_name(name: &str) -> bool {
    layout_version(name.strip_suffix(LAYOUT_COPY).unwrap_or(name)).is_some()
        || [HEAD, IDENTITY, IDENTITY_COPY].contains(&name)
        || floor_number(name).is_some()
        || segment_number(name).or(base_number(name)).or(base_of_piece(name)).is_some()
}

pub(crate) fn layout_version(name: &str) -> Option<Timestamp> {
    name.strip_prefix("layouts/")?.parse().ok().filter(|&it| layout_name(it) == name)
}

pub(super) fn layout_name(version: Timestamp) -> String {
    format!("layouts/{version}")
}

pub(super) fn piece_name(base: u64, group: GroupId, hash: u64, bytes: u64, piece: u64) -> String {
    format!("runs/{base:06}/{group}-{hash:016x}-{bytes}-{piece}")
}

/// The number that follows a name's first directory.
fn number_in(name: &str) -> Option<u64> {
    name.split('/').nth(1)?.parse().ok()
}
