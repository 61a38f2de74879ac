//! The part of an entry that is packed apart, because few replicas ever read it.
//!
//! Every member logs it, under the entry's one checksum. Only the work of unpacking it is put off.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ledgerline_protocol::{probe, work};
use ledgerline_storage::Packing;

/// What an owner has logged as one entry.
#[derive(Default)]
pub struct Proposal {
    /// Every replica unpacks this, to apply it.
    pub main: Vec<u8>,
    pub annex: Vec<u8>,
}

impl Proposal {
    pub fn bytes(&self) -> usize {
        self.main.len() + self.annex.len()
    }
}

impl From<Vec<u8>> for Proposal {
    fn from(main: Vec<u8>) -> Self {
        Self { main, annex: Vec::new() }
    }
}

/// Its clones share the bytes, which are unpacked at most once.
#[derive(Clone)]
pub struct Annex(Arc<Mutex<Kept>>);

struct Kept {
    bytes: Bytes,
    is_packed: bool,
}

impl Annex {
    pub(crate) fn packed(bytes: Bytes) -> Self {
        Self(Arc::new(Mutex::new(Kept { bytes, is_packed: true })))
    }

    /// The first call may have to unpack them, and charges for that.
    pub fn bytes(&self) -> Bytes {
        let mut kept = self.0.lock().expect("a panic stops the node");
        if kept.is_packed {
            probe!("an annex is unpacked");
            *kept = Kept { bytes: Packing::unpack(&kept.bytes).into(), is_packed: false };
            work::charge(kept.bytes.len() as u64 / 2);
        }
        kept.bytes.clone()
    }

    /// The length of its [`bytes`](Self::bytes), found without unpacking them.
    pub fn size(&self) -> usize {
        let kept = self.0.lock().expect("a panic stops the node");
        if kept.is_packed { Packing::unpacked_bytes(&kept.bytes) } else { kept.bytes.len() }
    }

    pub fn is_packed(&self) -> bool {
        self.0.lock().expect("a panic stops the node").is_packed
    }

    /// Whether one is a clone of the other.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl From<Bytes> for Annex {
    fn from(bytes: Bytes) -> Self {
        Self(Arc::new(Mutex::new(Kept { bytes, is_packed: false })))
    }
}
