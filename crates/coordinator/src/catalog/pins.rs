//! The snapshots that are to stay readable. The census tells every shard's replicas of the oldest.
//!
//! No answer depends on their hearing it: a replica that has dropped the versions says that the snapshot has expired.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{
    AppId, GroupId, Invalid, NodeId, ReadResponse, Rejection, Timestamp, Topology,
    limits::NAME_BYTES,
};
use ledgerline_protocol::{PinOrder, Response};
use serde::{Deserialize, Serialize};

use super::census::Census;
use super::orders::{Orders, Queue, TOO_LATE, Ticket};
use super::precedents::{Precedent, Precedents};
use crate::Shared;

const QUEUED_ORDERS: usize = 256;
const PINS: usize = 1_024;
const PINS_OF_AN_APP: usize = 64;

/// Each has its snapshot, and the last second of the calendar in which it holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pins(BTreeMap<(AppId, String), (Timestamp, u64)>);

/// The leader's part.
#[derive(Default)]
pub struct Pinning {
    pub orders: Queue<PinOrder, QUEUED_ORDERS>,
    proposed: Vec<(Ticket, Response)>,
    pub horizons: Horizons,
}

/// What each store node last said: its shard, and the earliest snapshot that it has. A filling disk breaks pins.
#[derive(Default)]
pub struct Horizons(pub BTreeMap<NodeId, (GroupId, Timestamp)>);

#[derive(Clone, Copy)]
pub struct Present {
    pub unix_s: u64,
    /// What a pin's life counts from. It is later if the clocks leave the date in doubt.
    pub start_s: u64,
    pub fresh: Timestamp,
    /// The shards keep this snapshot for long enough to hear of a pin.
    pub oldest_safe: Timestamp,
}

/// The second that pins lapse by, if the calendar has reached this one.
pub fn elapsed_second(unix_s: u64, shared: &Shared) -> u64 {
    let longest = Duration::from_secs(PinOrder::LONGEST_S.into());
    shared.stopwatch.without_steps(unix_s * 1_000, longest) / 1_000
}

impl Pins {
    pub fn oldest(&self, unix_s: u64) -> Option<Timestamp> {
        self.0.values().filter(|(_, until_s)| *until_s >= unix_s).map(|it| it.0).min()
    }

    /// The answer to an order that a later one has overtaken. It is as if it had come just before that.
    fn pass_over(
        &self,
        PinOrder { app, name, snapshot, .. }: PinOrder,
        this: Precedent,
        later: Precedent,
    ) -> Result<Timestamp, Rejection> {
        if this.takes_away || later.takes_away {
            return Ok(snapshot.unwrap_or(this.at));
        }
        let held = self.0.get(&(app, name)).map(|it| it.0);
        held.filter(|held| snapshot.is_none_or(|it| it == *held))
            .ok_or_else(|| Invalid::new("name", "has been pinned by a later call").into())
    }

    /// Renews a pin that is held, but never shortens it. That undoes no order, however much later it was.
    fn prolong(&mut self, order: PinOrder, present: Present) -> Option<Timestamp> {
        let (held, until_s) = self.0.get_mut(&(order.app, order.name))?;
        (order.ttl_s > 0 && order.snapshot.is_none_or(|it| it == *held)).then(|| {
            *until_s = (present.start_s + u64::from(order.ttl_s)).max(*until_s);
            *held
        })
    }

    fn obey(
        &mut self,
        order: PinOrder,
        present: Present,
        topology: &Topology,
    ) -> Result<Timestamp, Rejection> {
        let (PinOrder { app, name, ttl_s, snapshot }, Present { unix_s, fresh, .. }) =
            (order, present);
        let (inherited, key) = (self.inheritance(app, &name), (app, name));
        let held = self.0.get(&key).map(|it| it.0);
        let snapshot = snapshot.or(held).or(inherited.map(|it| it.0)).unwrap_or(fresh);
        let of_the_app = self.0.keys().filter(|it| it.0 == app).count();
        if ttl_s == 0 {
            // A pin of a later snapshot was made after this release, of which this is a late copy.
            if held <= Some(snapshot) {
                self.0.remove(&key);
            }
            self.0.extend(inherited.filter(|it| it.0 <= snapshot).map(|it| (receipt(&key), it)));
        } else if topology.is_of_another_restore(snapshot, fresh) {
            return Err(Rejection::SnapshotExpired);
        } else if snapshot > fresh {
            return Err(Invalid::new("snapshot", "has not been issued yet").into());
        } else if snapshot < present.oldest_safe.min(self.oldest(unix_s).unwrap_or(fresh)) {
            return Err(Rejection::SnapshotExpired);
        } else if held.is_none() && (of_the_app >= PINS_OF_AN_APP || self.0.len() >= PINS) {
            let problem =
                format!("an application may have {PINS_OF_AN_APP} pins, and a cluster {PINS}");
            return Err(Invalid::new("name", problem).into());
        } else {
            self.0.extend(inherited.map(|it| (receipt(&key), it)));
            self.0.insert(key, (snapshot, present.start_s + u64::from(ttl_s)));
        }
        Ok(snapshot)
    }

    /// Nobody knows whose a pin from before the cluster was secured is. So each application may take its snapshot
    /// over once, and none can end it for the others.
    fn inheritance(&self, app: AppId, name: &str) -> Option<(Timestamp, u64)> {
        let ownerless = self.0.get(&(AppId::default(), name.into()))?;
        let is_taken = self.0.contains_key(&receipt(&(app, name.into())));
        (app != AppId::default() && !is_taken).then_some(*ownerless)
    }
}

/// A copy of an ownerless pin under this key says that the application has had it. The name is too long for any order.
fn receipt((app, name): &(AppId, String)) -> (AppId, String) {
    (AppId::default(), format!("{:0NAME_BYTES$}{name}", app.0))
}

impl Horizons {
    /// Whether some shard lacks the snapshot at its leader, or at a majority.
    fn have_passed(&self, snapshot: Timestamp, census: &Census, topology: &Topology) -> bool {
        topology.layout().serving_shards().any(|shard| {
            let lacks_it = |node: &NodeId| {
                self.0.get(node).is_some_and(|it| it.0 == shard.id && it.1 > snapshot)
            };
            census.leader(shard).and_then(|it| it.leader).as_ref().is_some_and(lacks_it)
                || shard
                    .members
                    .quorums()
                    .is_majority(shard.members.into_iter().filter(lacks_it).count())
        })
    }
}

impl Pinning {
    /// The pins for an entry that is about to be proposed, when no other is under way.
    pub fn propose(
        &mut self,
        pins: &Pins,
        (precedents, unlogged): (&Precedents, &mut Vec<Precedent>),
        present: Present,
        census: &Census,
        topology: &Topology,
    ) -> Pins {
        let mut pins = pins.clone();
        pins.0.retain(|_, (_, until_s)| *until_s >= present.unix_s);
        let done = |snapshot| Response::Read(ReadResponse::new(snapshot, Vec::new(), false));
        for (ticket, order) in self.orders.0.drain(..) {
            let is_release = order.ttl_s == 0;
            let latest = |subject| {
                let unlogged = unlogged.iter().rfind(|it| it.subject == subject).copied();
                unlogged.or_else(|| precedents.about(subject))
            };
            let result = match ticket.precedent.map(|it| (it, latest(it.subject))) {
                Some((this, _)) if this.at > present.fresh => {
                    Err(Invalid::new("began", "has not been issued yet").into())
                }
                Some((this, _)) if precedents.is_too_old(this) => {
                    let Some(held) = pins.prolong(order, present) else {
                        self.proposed.push((ticket, TOO_LATE));
                        continue;
                    };
                    Ok(held)
                }
                Some((this, Some(later))) if later.at > this.at => {
                    pins.pass_over(order, this, later)
                }
                _ => {
                    let key = (order.app, order.name.clone());
                    let result = pins.obey(order, present, topology);
                    let has_acted = result.is_ok() && pins.0.contains_key(&key) != is_release;
                    unlogged.extend(ticket.precedent.filter(|_| has_acted));
                    result
                }
            };
            let answer = match result {
                // It is logged all the same, since a reader may need only the other stores.
                Ok(it)
                    if !is_release
                        && it < present.oldest_safe
                        && self.horizons.have_passed(it, census, topology) =>
                {
                    Response::Rejected(Rejection::SnapshotExpired)
                }
                result => result.map_or_else(Response::Rejected, done),
            };
            self.proposed.push((ticket, answer));
        }
        pins
    }

    pub fn note_applied(&mut self, orders: &mut Orders, shared: &mut Shared) {
        self.proposed.drain(..).for_each(|(ticket, it)| orders.answer(ticket, it, shared));
    }
}
