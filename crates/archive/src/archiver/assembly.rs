//! Gives the entries that name parcels their bodies, before they go into a segment.
//!
//! A parcel that is live comes with the entries that name it. One that the group has had to log whole comes some seconds
//! further on in the log, and those entries wait here until then.

use std::collections::{BTreeSet, VecDeque};

use anyhow::{Context, Result};
use ledgerline_coordinator::history;
use ledgerline_protocol::lending::{LentParcel, LogCursor, Stretch};
use ledgerline_protocol::probe;
use ledgerline_replica::ParcelId;
use ledgerline_replica::lending::{Named, cursor_after};

use super::draft::LATER_BUILD;

/// A stretch as an archive has it, and the place after it in its group's own log.
pub type Assembled = (Stretch, LogCursor);

#[derive(Default)]
pub struct Assembly {
    parcels: Named,
    waiting: VecDeque<Waiting>,
}

struct Waiting {
    stretch: Stretch,
    named: BTreeSet<ParcelId>,
    /// Those of its entries that name a parcel, or have one whole.
    to_rewrite: Vec<usize>,
}

impl Assembly {
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Takes the log's next stretch, and returns those that lack nothing any longer.
    pub fn add(&mut self, stretch: Stretch, enclosed: Vec<LentParcel>) -> Result<Vec<Assembled>> {
        for LentParcel { term, number, bodies } in enclosed {
            probe!("an archiver is lent a parcel");
            self.parcels.insert(ParcelId { term, number }, bodies.into());
        }
        let (mut named, mut to_rewrite) = (BTreeSet::new(), Vec::new());
        for (at, entry) in stretch.entries.iter().enumerate() {
            let (its_named, whole) = history::parcels_in(entry).context(LATER_BUILD)?;
            to_rewrite.extend((!its_named.is_empty() || !whole.is_empty()).then_some(at));
            named.extend(its_named);
            self.parcels.extend(whole);
        }
        self.waiting.push_back(Waiting { stretch, named, to_rewrite });

        let mut assembled = Vec::new();
        while let Some(Waiting { mut stretch, to_rewrite, .. }) =
            self.waiting.pop_front_if(|it| it.named.iter().all(|it| self.parcels.contains_key(it)))
        {
            let end = cursor_after(&stretch, stretch.entries.len());
            for at in to_rewrite {
                stretch.entries[at] = history::make_whole(&stretch.entries[at], &self.parcels)?;
            }
            assembled.push((stretch, end));
        }
        Ok(assembled)
    }
}

/// For a log that names no parcels.
pub fn as_it_is(stretch: Stretch) -> Assembled {
    let end = cursor_after(&stretch, stretch.entries.len());
    (stretch, end)
}
