//! A decision group of odd size that is down to a bare majority can be followed by another that shares one member
//! with it. If that one is resumed from a snapshot, no other member that is present has a receipt to expose it.
//!
//! So each member then greets a few store nodes whenever its log grows, and now and then, so that they have one.
//! Nothing waits for them, since the group must go on without any store. See `journal/bugs/unseen-snapshot.md`.

use ledgerline_protocol::{Every, ToShard};

use crate::{Coordinator, Shared, gossip::REMINDER_PERIOD};

pub struct Greeting {
    judging: Every,
    is_bare: bool,
    /// The sum of its decision logs' lengths, at the last greeting.
    logged: u64,
}

impl Greeting {
    pub fn new() -> Self {
        Self { judging: Every::new(REMINDER_PERIOD), is_bare: false, logged: 0 }
    }
}

impl Coordinator {
    pub(crate) fn greet_stores(&mut self) {
        let (Shared { topology, detours, clock, out, .. }, greeting) =
            (&mut self.shared, &mut self.greeting);
        let is_due = greeting.judging.is_due(clock.now);
        if is_due {
            let mut groups = self.decision_replicas.groups().map(|it| topology.group(it).members);
            greeting.is_bare = groups.any(|members| {
                let present = members.iter().filter(|&&it| detours.is_in_touch_with(it)).count();
                let quorums = members.quorums();
                !quorums.survives_a_resumption() && present <= quorums.majority()
            });
        }
        if !greeting.is_bare {
            return;
        }
        let logged = self.decision_replicas.logged();
        if std::mem::replace(&mut greeting.logged, logged) != logged || is_due {
            // A shard's replicas are on different machines.
            let stores = topology.shards().first().into_iter().flat_map(|it| it.members);
            out.extend(stores.map(|node| (node, ToShard::Greeting.into())));
        }
    }
}
