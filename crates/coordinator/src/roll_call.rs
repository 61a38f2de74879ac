//! What a decision group's leader does first, unless it has seen another serve since it started.
//!
//! When all three machines have rebooted, nothing in the group can tell its disks from a backup. It
//! would find no outcome for an id that has committed, and abort it. But the shards know how far its
//! feeds once went, so the leader asks them. If one has logged more than there is, the leader *halts*:
//! it serves nobody until an operator vouches. That needs no record, since the next will find the same.
//!
//! A shard that is down must not hold up every outcome. So the leader waits only for a moment, and
//! then serves while it goes on asking.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_model::{GroupId, status::Halt};
use ledgerline_protocol::{Every, Moment, Place, ToShard, probe};
use ledgerline_replica::{Replica, Round};

use crate::{Shared, feeds::Feeds};

const PATIENCE: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub struct RollCall {
    since: Moment,
    asking: Every,
    silent: BTreeSet<GroupId>,
    finding: Option<Finding>,
}

enum Finding {
    /// A deposed leader would see the same, so it first makes sure that it still leads.
    Suspected(Halt, Round),
    Certain(Halt),
}

impl RollCall {
    pub fn new(shared: &Shared) -> Self {
        Self {
            since: shared.clock.now,
            asking: Every::new(ASK_AGAIN_AFTER),
            silent: shared.topology.shards().iter().map(|shard| shard.id).collect(),
            finding: None,
        }
    }

    pub fn has_passed(&self) -> bool {
        self.finding.is_none() && self.silent.is_empty()
    }

    pub fn holds_up_service(&self, now: Moment) -> bool {
        self.finding.is_some() || now - self.since < PATIENCE
    }

    pub fn halt(&self) -> Option<Halt> {
        if let Some(Finding::Certain(halt)) = self.finding { Some(halt) } else { None }
    }

    pub fn note(&mut self, shard: GroupId, logged: Place, feeds: &Feeds, replica: &mut Replica) {
        let commits = logged.0.saturating_sub(feeds.of(shard).end.0);
        if self.silent.remove(&shard) && commits > 0 && self.finding.is_none() {
            let halt = Halt::Forgotten { shard, commits };
            self.finding = Some(Finding::Suspected(halt, replica.confirm()));
        }
    }

    pub fn turn(&mut self, replica: &Replica, shared: &mut Shared) {
        match self.finding {
            None if self.asking.is_due(shared.clock.now) => {
                probe!("a decision leader calls the roll");
                for &shard in &self.silent {
                    for member in shared.topology.group(shard).members {
                        shared.send(member, ToShard::Survey(replica.group()));
                    }
                }
            }
            Some(Finding::Suspected(why, round)) if replica.confirmed() >= round => {
                tracing::error!(
                    ?why,
                    "outcomes are lost: serving nobody until an operator vouches"
                );
                self.finding = Some(Finding::Certain(why));
            }
            _ => {}
        }
    }
}
