//! How fast an heir takes its parents' tables.
//!
//! What is written ahead of the scan reaches the heir only by the scan. Those *new* rows are not paced, any more than the
//! trail is, or the scan would never get past a busy key. If it cannot gain on them even so, the copy is given up.

use std::time::Duration;

use ledgerline_model::{ByGroup, GroupId, Timestamp};
use ledgerline_protocol::{CopyCursor, Moment, Parcel, codec, work};
use ledgerline_storage::table::rows_in;

use crate::mvcc::version::Version;
use crate::state::Progress;

/// An heir takes the table of a parent that is selling at 12 MB/s, since it shares disks and cores with other shards.
/// Measured: `journal/splitting-a-shard.md`.
const PER_SCANNED_BYTE: Duration = Duration::from_nanos(80);
/// The time that a parcel took counts towards its pause, up to this.
const PARCEL_TIME: Duration = Duration::from_millis(100);
/// A parent counts as selling for this long after a commit.
const SELLING: Duration = Duration::from_secs(10);
/// A scan is outrun once it has taken so many times more new rows than old ones, and so many bytes besides.
const MOST_NEW_PER_OLD: usize = 8;
const MOST_NEW_BYTES: usize = 1 << 30;

pub struct Pacing {
    /// When a parcel last showed new commits, and when the next may be asked for while a table is scanned.
    last_sale: Moment,
    paced_until: Moment,
    /// Each parent's newest commit when this leader began to copy it.
    began: ByGroup<Option<Timestamp>>,
    /// Of the scanned rows from up to then, and from since.
    old_bytes: usize,
    new_bytes: usize,
}

impl Pacing {
    pub fn new(now: Moment) -> Self {
        Self { last_sale: now, paced_until: now, began: <_>::default(), old_bytes: 0, new_bytes: 0 }
    }

    pub fn note(&mut self, parent: GroupId, from: &CopyCursor, parcel: &Parcel, now: Moment) {
        if parcel.to.progress != from.progress {
            self.last_sale = now;
        }
        if parcel.to.scanned == from.scanned {
            return;
        }
        let newest = || codec::decode(&parcel.to.progress).map(|it: Progress| it.newest);
        let began = *self.began[parent].get_or_insert_with(|| newest().unwrap_or(Timestamp::MAX));
        work::charge(parcel.rows.len() as u64 / 2);
        let new = rows_in(&parcel.rows).filter(|(_, row)| Version::decode(row).latest > began);
        let new: usize = new.map(|(key, row)| key.len() + row.len()).sum();
        let old = parcel.rows.len() - new;
        (self.old_bytes, self.new_bytes) = (self.old_bytes + old, self.new_bytes + new);
        if now - self.last_sale < SELLING {
            let asked = Moment(now.0.saturating_sub(PARCEL_TIME.as_micros() as u64));
            self.paced_until = self.paced_until.max(asked) + PER_SCANNED_BYTE * old as u32;
        }
    }

    pub fn allows_a_scan(&self, now: Moment) -> bool {
        now >= self.paced_until
    }

    pub fn is_outrun(&self) -> bool {
        self.new_bytes > MOST_NEW_PER_OLD * self.old_bytes + MOST_NEW_BYTES
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use ledgerline_protocol::Scanned;
    use ledgerline_storage::table::push_row;

    use super::*;
    use crate::mvcc::version::Value;

    /// With one row of a MiB from that commit, and a parent that has got to the tenth.
    fn parcel(written: u64) -> Parcel {
        let version =
            Version::written(Timestamp(written), Some(Value::Blob(vec![0; 1 << 20].into())));
        let (mut rows, mut progress) = (Vec::new(), Progress::default());
        push_row(&mut rows, b"some key", |row| codec::encode_into(&version, row));
        progress.newest = Timestamp(10);
        let progress = Bytes::from(codec::encode(&progress));
        let to = CopyCursor { scanned: Scanned::All, progress, seal: None };
        Parcel { rows: rows.into(), to, horizon: Timestamp(0), is_latest: false }
    }

    #[test]
    fn a_scan_is_given_up_once_nearly_all_that_it_brings_is_new() {
        let (mut pacing, [old, new]) = (Pacing::new(Moment(0)), [10, 11].map(parcel));
        let mut take = |parcel, count| {
            (0..count).for_each(|_| pacing.note(GroupId(2), &<_>::default(), parcel, Moment(0)));
            pacing.is_outrun()
        };
        assert_eq!([take(&old, 100), take(&new, 1_800), take(&new, 100)], [false, false, true]);
    }
}
