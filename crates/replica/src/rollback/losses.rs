//! The losses that a group has gone on from, which it reports until an operator clears them.
//!
//! They cannot be entries of the log: a loss is accepted while there is no leader, and the next may
//! take the log back. So each replica keeps a set of *notes* that only grows, and any two merge theirs.
//! Every message has a digest of the sender's notes, and the notes too unless the receiver's last
//! digest was the same. So whoever hears from a replica after a vouch also hears of the loss.
//!
//! The notes also name the group's history to archivers and the feed, so no vouch that loses anything goes without one.
//!
//! A note is the name of an empty file. So it needs no room, and outlives the log if the directory is
//! started afresh.

use std::collections::BTreeMap;
use std::{io, mem, sync::Arc};

use ledgerline_model::loss::{Cause, Loss};
use ledgerline_protocol::{codec, lending::AcceptedLoss};
use ledgerline_storage::{Access, Disk, Job, Lane, checksum, directory};
use serde::{Deserialize, Serialize};

use crate::basics::Member;

/// A replay can find thousands of transactions to pass over. Beyond this many, each vouch notes its first, and only
/// the node's log names the rest.
const MOST_STANDING: usize = 64;

pub struct Losses {
    /// By the names of their files.
    notes: BTreeMap<String, Note>,
    digest: u64,
    /// By member, from its last message.
    their_digests: Vec<u64>,
    unwritten: Vec<String>,
    /// This process has noted a loss since its last vouch.
    has_noted_one: bool,
    rng: fastrand::Rng,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Note {
    Accepted(Loss),
    /// It stays for good, or a replica that was away would bring the loss back.
    Cleared(u32),
}

/// What a message says of its sender's notes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LossNews {
    digest: u64,
    notes: Vec<Note>,
}

impl Note {
    fn file_name(&self) -> String {
        format!("{}{}", directory::LOSS, hex::encode(codec::encode(self)))
    }

    fn from_file_name(name: &str) -> Option<Self> {
        codec::decode(&hex::decode(name.strip_prefix(directory::LOSS)?).ok()?).ok()
    }
}

/// Has a restored replica, which is not running yet, report a loss that its data follows.
pub fn inherit_loss(disk: &dyn Disk, loss: Loss) -> io::Result<()> {
    disk.create(&Note::Accepted(loss).file_name(), Access::Bulk)?.sync()?;
    disk.sync()
}

impl Losses {
    pub fn open(disk: &dyn Disk, members: usize, seed: u64) -> io::Result<Self> {
        let (notes, digest, unwritten) = Default::default();
        let (their_digests, rng) = (vec![0; members], fastrand::Rng::with_seed(seed));
        let mut losses =
            Self { notes, digest, their_digests, unwritten, has_noted_one: false, rng };
        disk.list()?
            .iter()
            .filter_map(|name| Note::from_file_name(name))
            .for_each(|note| losses.add(note));
        losses.unwritten.clear();
        Ok(losses)
    }

    /// Those that readers of the log must not pass over, cleared or not.
    pub fn for_readers(&self) -> impl Iterator<Item = AcceptedLoss> {
        self.all().filter(AcceptedLoss::begins_a_history)
    }

    pub fn all(&self) -> impl Iterator<Item = AcceptedLoss> {
        self.notes.values().filter_map(|note| {
            let Note::Accepted(loss) = *note else { return None };
            let is_cleared = self.notes.contains_key(&Note::Cleared(loss.id).file_name());
            Some(AcceptedLoss { loss, is_cleared })
        })
    }

    /// Those that have not been cleared.
    pub fn standing(&self) -> impl Iterator<Item = Loss> {
        self.all().filter(|it| !it.is_cleared).map(|it| it.loss)
    }

    /// The next loss is noted however many stand.
    pub fn begin_a_vouch(&mut self) {
        self.has_noted_one = false;
    }

    pub fn accept(&mut self, cause: Cause, unix_ms: u64) {
        // A leader may fail before it has logged that it went on, and its successor then finds the same.
        let is_known = cause.names_its_commits() && self.standing().any(|loss| loss.cause == cause);
        let is_a_detail = cause.names_its_commits() && self.has_noted_one;
        if !is_known && (!is_a_detail || self.standing().count() < MOST_STANDING) {
            self.has_noted_one = true;
            // A snapshot has the same dice each time that it is resumed.
            let id = self.rng.u32(..) ^ unix_ms as u32;
            self.add(Note::Accepted(Loss { id, unix_ms, cause }));
        }
    }

    /// Does nothing unless that loss stands.
    pub fn clear(&mut self, id: u32) {
        if self.standing().any(|loss| loss.id == id) {
            self.add(Note::Cleared(id));
        }
    }

    pub fn news_for(&self, member: Member) -> LossNews {
        let notes = match self.their_digests[member.0] == self.digest {
            true => Vec::new(),
            false => self.notes.values().copied().collect(),
        };
        LossNews { digest: self.digest, notes }
    }

    pub fn hear(&mut self, from: Member, news: &LossNews) {
        self.their_digests[from.0] = news.digest;
        news.notes.iter().for_each(|&note| self.add(note));
    }

    /// Makes the new notes durable. It shares the log's lane, so no later frame is synced before they are.
    pub fn write(&mut self, disk: &Arc<dyn Disk>) -> Option<Job<io::Result<()>>> {
        if self.unwritten.is_empty() {
            return None;
        }
        let (disk, names) = (disk.clone(), mem::take(&mut self.unwritten));
        Some(Job::new(Lane::Log, move || {
            names.iter().try_for_each(|name| disk.create(name, Access::Bulk)?.sync())?;
            disk.sync()
        }))
    }

    fn add(&mut self, note: Note) {
        let name = note.file_name();
        if self.notes.insert(name.clone(), note).is_none() {
            self.digest += 1 << 32 | u64::from(checksum(name.as_bytes()));
            self.unwritten.push(name);
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::GroupId;
    use ledgerline_storage::MemoryDisk;

    use super::*;

    #[test]
    fn a_loss_that_is_dated_before_a_cleared_one_stands_all_the_same() {
        let [mut first, mut second] =
            [1, 2].map(|seed| Losses::open(&MemoryDisk::default(), 2, seed).unwrap());
        first.accept(Cause::OldTable, 9_000);
        let id = first.standing().next().unwrap().id;
        first.clear(id);
        second.accept(Cause::BrokenWrite, 1_000);
        first.hear(Member(1), &second.news_for(Member(0)));
        second.hear(Member(0), &first.news_for(Member(1)));
        for losses in [&first, &second] {
            assert!(losses.standing().map(|loss| loss.cause).eq([Cause::BrokenWrite]));
        }
        assert!(second.news_for(Member(0)).notes.is_empty(), "it repeats what is known");
    }

    #[test]
    fn a_full_list_takes_one_more_for_each_vouch() {
        let mut losses = Losses::open(&MemoryDisk::default(), 3, 1).unwrap();
        for vouch in 0..3 {
            losses.begin_a_vouch();
            for fed in 0..100 {
                losses.accept(Cause::Gap { group: GroupId(1), logged: vouch as u64, fed }, 0);
            }
            assert_eq!(losses.standing().count(), MOST_STANDING + vouch);
        }
        losses.accept(Cause::BrokenWrite, 0);
        assert!(losses.standing().any(|it| it.cause == Cause::BrokenWrite));
    }

    #[test]
    fn the_name_of_a_note_is_frozen() {
        let cause = Cause::Gap { group: GroupId(3), logged: 4, fed: 5 };
        assert_eq!(
            Note::Accepted(Loss { id: 9, unix_ms: 2, cause }).file_name(),
            "loss-00090208030405"
        );
        assert_eq!(Note::Cleared(9).file_name(), "loss-0109");
    }
}
