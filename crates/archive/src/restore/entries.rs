//! The log's entries, in the order in which a restore takes them in.
//!
//! A commit that has been taken in stays in memory until it is resolved. But while one decision group is away, the
//! others' logs get any distance ahead. So a group's part of a segment is left in the archive if none of it is
//! resolved, and is read again when its turn comes.

use std::{collections::BTreeMap, rc::Rc};

use anyhow::Result;
use ledgerline_model::{ByGroup, GroupId, Timestamp};
use ledgerline_protocol::lending::Stretch;

use crate::audit::{Logged, merged};
use crate::{Archive, Place, files::Summary};

/// How the replay stood when it came to a segment.
pub struct Origin {
    pub summary: Summary,
    /// The log has gone on without a gap from the base up to it.
    pub is_of_the_chain: bool,
    /// By group: how far the earlier segments go. A new chain may begin before that.
    pub marks: ByGroup<Timestamp>,
}

type Entry = (Logged, Rc<Origin>);

#[derive(Default)]
pub struct Entries {
    /// By the mark before the part, its segment and its group.
    left: BTreeMap<(Timestamp, u64, GroupId), Rc<Origin>>,
    /// By the mark before the entry, its segment, its group and its index.
    read: BTreeMap<(Timestamp, u64, GroupId, u64), Entry>,
}

impl Entries {
    pub fn add(&mut self, logs: Vec<(GroupId, Stretch)>, origin: Rc<Origin>) {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        logs.into_iter().for_each(|it| parts.entry(it.0).or_default().push(it));
        for (group, part) in parts {
            let start = part[0].1.after.mark;
            if start <= origin.summary.resolved {
                self.take_up(part, &origin);
            } else {
                self.left.insert((start, origin.summary.number, group), origin.clone());
            }
        }
    }

    /// `None` once all that remain are in parts that begin beyond `resolved`.
    pub async fn next(
        &mut self,
        archive: &Archive<impl Place>,
        resolved: Timestamp,
    ) -> Result<Option<Entry>> {
        while let Some(part) = self.left.first_entry()
            && part.key().0 <= self.read.keys().next().map_or(resolved, |it| it.0.min(resolved))
        {
            let ((_, number, group), origin) = part.remove_entry();
            let mut logs = archive.segment(number).await?.logs;
            logs.retain(|it| it.0 == group);
            self.take_up(logs, &origin);
        }
        Ok(self.read.pop_first().map(|it| it.1))
    }

    fn take_up(&mut self, part: Vec<(GroupId, Stretch)>, origin: &Rc<Origin>) {
        for it in merged(part) {
            let key = (it.above, origin.summary.number, it.group, it.index);
            self.read.insert(key, (it, origin.clone()));
        }
    }
}
