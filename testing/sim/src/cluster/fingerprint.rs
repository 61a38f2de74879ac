//! What a run has done, in three hashes. A change that is meant to keep the nodes' behaviour must keep them.
//!
//! If `SIM_FINGERPRINTS` names a file, each cluster adds a line to it as it ends: the name of its seed or script, a
//! tab, and its fingerprint. `cargo xtask same` compares two such files.

use std::cell::RefCell;
use std::fmt;
use std::fs::File;
use std::io::Write;

use ledgerline_model::NodeId;
use ledgerline_protocol::codec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::network::Link;
use super::{Cluster, Reply};
use crate::{Story, Time};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint {
    /// Of every message's bytes and time alone.
    contents: Hash,
    /// The same, with each sender and recipient.
    messages: Hash,
    /// Of every change to a disk and every sync, with its node and time.
    disks: Hash,
    /// Of everything that a client was told, with its call and time.
    answers: Hash,
}

/// It depends on all that has been added, and on the order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Hash(u64);

impl Hash {
    pub fn add(&mut self, number: u64, bytes: &[u8]) {
        self.0 = xxh3_64_with_seed(bytes, self.0 ^ number);
    }
}

impl From<Hash> for u64 {
    fn from(hash: Hash) -> Self {
        hash.0
    }
}

impl Fingerprint {
    /// For dice that must differ from run to run without drawing on the cluster's own.
    pub(crate) fn seed(&self) -> u64 {
        self.contents.0
    }

    pub(super) fn note_message(&mut self, now: Time, (from, to): Link, bytes: &[u8]) {
        self.contents.add(now.as_nanos() as u64, bytes);
        self.messages
            .add(self.contents.0, [from.0, to.0].map(|it| it.to_le_bytes()).as_flattened());
    }

    pub(super) fn note_answer(&mut self, now: Time, (call, response): &Reply) {
        self.answers.add(now.as_nanos() as u64, &codec::encode(&(call.0, response)));
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [messages, disks, answers] = [self.messages, self.disks, self.answers].map(|it| it.0);
        write!(f, "messages={messages:016x} disks={disks:016x} answers={answers:016x}")
    }
}

thread_local! {
    /// The seed that this thread tells. A script goes by its thread's name instead.
    static RUN: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// For every cluster that ends on this thread from now on. One run may have several, if it restores a backup.
pub(crate) fn name_run(seed: u64, story: Story) {
    RUN.set(Some(format!("--seed {seed} --story {story}")));
}

impl Cluster {
    /// Two runs of one seed must agree on it.
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// Takes in what the node has done to its drive since the last call.
    pub(super) fn note_disk_changes(&mut self, node: NodeId) {
        if let Some(Hash(changes)) = self.host(node).drive.take_changes() {
            let bytes = [changes, node.0.into()].map(u64::to_le_bytes);
            self.fingerprint.disks.add(self.now.as_nanos() as u64, bytes.as_flattened());
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let Some(path) = std::env::var_os("SIM_FINGERPRINTS") else { return };
        let name = RUN.with_borrow(Clone::clone);
        let name = name.or_else(|| std::thread::current().name().map(String::from));
        // One write, so that threads do not mix their lines.
        let line = format!("{}\t{}\n", name.unwrap_or_default(), self.fingerprint);
        let file = File::options().append(true).create(true).open(&path);
        if let Err(error) = file.and_then(|mut it| it.write_all(line.as_bytes())) {
            eprintln!("cannot add a fingerprint to {}: {error}", path.display());
            std::process::exit(2);
        }
    }
}
