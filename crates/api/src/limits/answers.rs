//! Bounds the memory of answers that clients have yet to collect.
//!
//! A read of a hundred bytes can have an answer of megabytes, and its client may be slow or gone.
//! So an answer is charged from when the node gives it until its last byte has been written: first
//! as it came from the shards, and then as frames of a response. Only a read is ever refused for
//! want of room, since it can be asked again, whereas a commit's answer is small and must be told.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;

use crate::limits::held::holding;

/// Reads are refused while a node holds this much. Large ones are refused from half of it, so that
/// they never crowd out the small. It is room for some thirty of one shard's largest answers.
const NODE_BYTES: usize = 256 << 20;
/// The most that a small answer has: a seat map of a thousand seats or so.
const SMALL_BYTES: usize = 64 << 10;
/// Likewise for one stream, so that a single client that has stopped reading harms nobody else.
pub const STREAM_BYTES: usize = 32 << 20;
/// A connection is closed once it has had something to collect for this long, or up to twice this
/// long, and has finished collecting nothing. That allows for 4 MiB on a link of 1.2 Mbit/s.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// A count of bytes, of which each [`Charge`] is a part for as long as it lives.
#[derive(Clone, Default)]
pub struct Account(Arc<AtomicUsize>);

pub struct Charge {
    account: Account,
    bytes: usize,
}

impl Account {
    fn charge(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, Relaxed);
        Charge { account: self.clone(), bytes }
    }

    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.0.fetch_sub(self.bytes, Relaxed);
    }
}

/// Charges a read's answer to the node and to its stream, unless either is full. An answer may
/// overdraw them, so that no legal read is too large ever to be answered.
pub fn admit(node: &Account, stream: &Account, bytes: usize) -> Option<[Charge; 2]> {
    let node_bytes = if bytes <= SMALL_BYTES { NODE_BYTES } else { NODE_BYTES / 2 };
    let has_room = node.bytes() < node_bytes && stream.bytes() < STREAM_BYTES;
    has_room.then(|| [node, stream].map(|account| account.charge(bytes)))
}

/// Whether an answer that was admitted may still be sent, now that its size as JSON is known. That
/// can be six times as much. The limit is above `admit`'s, so only answers that have grown meet it.
pub fn may_send(node: &Account, encoded_bytes: usize) -> bool {
    encoded_bytes <= SMALL_BYTES || node.bytes() < NODE_BYTES / 4 * 3
}

/// One connection's progress in collecting its responses, counted in frames.
#[derive(Default)]
pub struct Collection {
    offered: AtomicUsize,
    collected: AtomicUsize,
}

struct Uncollected {
    collection: Arc<Collection>,
    _charge: Charge,
}

impl Drop for Uncollected {
    fn drop(&mut self) {
        self.collection.collected.fetch_add(1, Relaxed);
    }
}

impl Collection {
    /// Each frame of the body is charged to `node` until it has been written.
    pub fn meter(self: Arc<Self>, body: Body, node: Account) -> Body {
        holding(body, move |bytes| {
            self.offered.fetch_add(1, Relaxed);
            Uncollected { collection: self.clone(), _charge: node.charge(bytes) }
        })
    }

    /// Returns once the client has stopped collecting.
    pub async fn abandoned(&self) {
        loop {
            let (offered, collected) = (self.offered.load(Relaxed), self.collected.load(Relaxed));
            tokio::time::sleep(COLLECTION_TIMEOUT).await;
            if offered > collected && self.collected.load(Relaxed) == collected {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use http_body_util::BodyExt;
    use tokio::time::timeout;

    use super::*;

    #[test]
    fn large_answers_never_crowd_out_small_ones_nor_one_stream_the_others() {
        let node = Account::default();
        let fill = |stream: Option<&Account>, bytes| {
            let next = || admit(&node, stream.unwrap_or(&Account::default()), bytes);
            Vec::from_iter(std::iter::from_fn(next))
        };
        let of_one_stream = fill(Some(&Account::default()), 4 << 20);
        assert_eq!(node.bytes(), STREAM_BYTES);
        let large = fill(None, 4 << 20);
        assert_eq!(node.bytes(), NODE_BYTES / 2);
        let small = fill(None, SMALL_BYTES);
        assert_eq!(node.bytes(), NODE_BYTES);
        drop((of_one_stream, large, small));
        assert_eq!(fill(None, 2 * NODE_BYTES).len(), 1);
        assert_eq!(node.bytes(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_frame_is_charged_until_it_is_dropped_and_one_that_stays_ends_the_connection() {
        let (node, collection) = (Account::default(), Arc::new(Collection::default()));
        let is_abandoned =
            async || timeout(3 * COLLECTION_TIMEOUT, collection.abandoned()).await.is_ok();
        assert!(!is_abandoned().await, "an idle connection has nothing to collect");
        let frame = collection.clone().meter(Body::from("answer"), node.clone()).frame().await;
        assert_eq!((node.bytes(), is_abandoned().await), (6, true));
        drop(frame);
        assert_eq!((node.bytes(), is_abandoned().await), (0, false));
    }
}
