//! The layout by which a stretch of the log is read.
//!
//! A segment names the latest that its writer had, which may lack a shard that had only just begun to serve.

use std::collections::BTreeSet;

use anyhow::Result;
use ledgerline_coordinator::history::Fact;
use ledgerline_model::{GroupId, Timestamp, layout::Layout};

use crate::{Archive, Place};

pub struct Layouts<'a, P> {
    archive: &'a Archive<P>,
    pub current: Layout,
    /// The shards that it has looked for.
    sought: BTreeSet<GroupId>,
}

impl<'a, P: Place> Layouts<'a, P> {
    pub fn new(archive: &'a Archive<P>, first: Layout) -> Self {
        Self { archive, current: first, sought: BTreeSet::new() }
    }

    pub async fn advance_to(&mut self, version: Timestamp) -> Result<()> {
        if version > self.current.version {
            self.current = self.archive.layout(version).await?;
        }
        Ok(())
    }

    /// Moves on to the first layout that has the shards of these commits, if the archive has one.
    pub async fn cover(&mut self, facts: &[Fact]) -> Result<()> {
        for fact in facts {
            let Fact::Decided(_, branches) = fact else { continue };
            for &(shard, ..) in branches {
                if self.current.slots_of(shard).is_none() && self.sought.insert(shard) {
                    self.seek(shard).await?;
                }
            }
        }
        Ok(())
    }

    async fn seek(&mut self, shard: GroupId) -> Result<()> {
        for version in self.archive.layouts_after(self.current.version).await? {
            let layout = self.archive.layout(version).await?;
            if layout.slots_of(shard).is_some() {
                self.current = layout;
                break;
            }
        }
        Ok(())
    }
}
