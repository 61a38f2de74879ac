//! How a decision group's leader finds out that the group has forgotten outcomes.
//!
//! After a reboot, nothing in the group can tell its disks from a backup. It would find no outcome for
//! an id that has committed, and abort it. But the shards know how far its feeds once went, so every new
//! leader asks them. If one has logged more than there is, the leader *halts*: it serves nobody until an
//! operator vouches. It tells its followers, so that its successor does not serve even for a moment.
//!
//! The first leader after a start waits for the answers. But a shard that is down must not hold up every
//! outcome, so after a moment it serves while it goes on asking. Later leaders do so at once.

use std::{collections::BTreeSet, time::Duration};

use ledgerline_model::{GroupId, status::Halt};
use ledgerline_protocol::{Every, Moment, Place, ToCoordinator, ToShard};
use ledgerline_replica::{Replica, Round};

use crate::{Shared, feeds::Feeds};

const PATIENCE: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// What a replica has learnt of its group's log since it started.
#[derive(Clone, Copy)]
pub enum Trust {
    Unknown,
    /// Some leader has served from it.
    InUse,
    /// A leader has halted since.
    Broken(Halt),
    /// An operator has accepted whatever it lacks.
    Vouched,
}

pub struct RollCall {
    waits_until: Moment,
    asking: Every,
    silent: BTreeSet<GroupId>,
    finding: Option<Finding>,
}

#[derive(Clone, Copy)]
enum Finding {
    /// This shard is ahead of the feed. That is also so for a leader that has been deposed, or whose
    /// followers have applied more than it has. So it waits for this round, and for this entry.
    Suspicion {
        shard: GroupId,
        logged: Place,
        round: Round,
        index: u64,
    },
    Loss(Halt),
}

impl RollCall {
    pub fn begin(trust: Trust, shared: &Shared) -> Option<Self> {
        let (patience, finding) = match trust {
            Trust::Unknown => (PATIENCE, None),
            Trust::InUse => (Duration::ZERO, None),
            Trust::Broken(halt) => (Duration::ZERO, Some(Finding::Loss(halt))),
            Trust::Vouched => return None,
        };
        Some(Self {
            waits_until: shared.clock.now + patience,
            asking: Every::new(ASK_AGAIN_AFTER),
            silent: shared.topology.shards().iter().map(|shard| shard.id).collect(),
            finding,
        })
    }

    pub fn holds_up_service(&self, now: Moment) -> bool {
        self.finding.is_some() || !self.silent.is_empty() && now < self.waits_until
    }

    pub fn halt(&self) -> Option<Halt> {
        if let Some(Finding::Loss(halt)) = self.finding { Some(halt) } else { None }
    }

    pub fn note(&mut self, shard: GroupId, logged: Place, feeds: &Feeds, replica: &mut Replica) {
        if self.finding.is_none() && self.silent.remove(&shard) && logged > feeds.of(shard).end {
            let (round, index) = (replica.confirm(), replica.last_index());
            self.finding = Some(Finding::Suspicion { shard, logged, round, index });
        }
    }

    pub fn turn(&mut self, feeds: &Feeds, replica: &Replica, shared: &mut Shared) {
        match self.finding {
            None if self.asking.is_due(shared.clock.now) => {
                for &shard in &self.silent {
                    for member in shared.topology.group(shard).members {
                        shared.send(member, ToShard::Survey(replica.group()));
                    }
                }
            }
            Some(Finding::Suspicion { shard, logged, round, index })
                if replica.confirmed() >= round && replica.applied_index() >= index =>
            {
                let commits = logged.0.saturating_sub(feeds.of(shard).end.0);
                let loss = Finding::Loss(Halt::Forgotten { shard, commits });
                self.finding = (commits > 0).then_some(loss);
                self.asking = Every::new(ASK_AGAIN_AFTER);
                if let Some(why) = self.halt() {
                    tracing::error!(?why, "outcomes are lost: serving nobody until a vouch");
                }
            }
            Some(Finding::Loss(halt)) if self.asking.is_due(shared.clock.now) => {
                for member in shared.topology.group(replica.group()).members {
                    shared.send(member, ToCoordinator::Halted(replica.group(), halt));
                }
            }
            _ => {}
        }
    }
}
