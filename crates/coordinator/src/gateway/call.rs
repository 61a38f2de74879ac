//! One client's request at the gateway: what it waits for, and how it is sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ledgerline_model::{GroupId, Timestamp, Topology, layout::ClusterVersion};
use ledgerline_protocol::pledge::AboutPledges;
use ledgerline_protocol::timing::{LEAST_PATIENCE, RESEND_AFTER, RESENT_PATIENCE, time_on_the_way};
use ledgerline_protocol::{
    CommitPlan, Gathered, Message, MissingStore, Moment, Order, ReadPart, ReadPlan, Request,
    RequestId, ShardRead, ToCoordinator, ToShard, probe,
};

use super::forwarding::{Forwarding, Kind};
use crate::Shared;
use crate::shared::stamper::Purpose;

/// How often a commit that sets a timer looks whether the node knows the date and its shards yet.
const DATE_PERIOD: Duration = Duration::from_millis(50);

pub struct Call {
    pub client: RequestId,
    pub began: Moment,
    pub last_sent: Moment,
    pub deadline: Moment,
    /// `None` while it is among the late, or is held.
    pub resend_at: Option<Moment>,
    /// The gateway's count of elections when this was last sent.
    pub sent_after: u64,
    pub sends: u32,
    /// In the occupancy: for the request, and for as much of its answer as has come.
    pub places: usize,
    pub answer_places: usize,
    pub work: Work,
}

pub enum Work {
    Forward(Request),
    /// A commit whose id is dated oddly. A rejection promises that the request changed nothing,
    /// which nobody can know once a copy of it is on its way. So a lookup goes first.
    Vet(CommitPlan),
    /// Waiting for a timestamp to read at, or to hold the client's snapshot against, and to tell
    /// whether that is stale.
    Stamp(ReadPlan),
    /// Waiting for a timestamp, which will say whether there is a later layout.
    Confirm(Box<MissingStore>),
    /// Waiting for the timestamp that it is to be passed on with.
    Order(Order),
    Read {
        plan: ReadPlan,
        /// Those of the plan's parts that have not been answered.
        awaited: Vec<ReadPart>,
        fresh: Timestamp,
        gathered: Gathered,
    },
}

/// The group whose leader carries the request out.
pub fn group_for(request: &Request, topology: &Topology) -> Option<GroupId> {
    match request {
        Request::Commit(plan) => Some(topology.decision_group_of(plan.key.id)),
        Request::Lookup(txn) | Request::Resolve(txn, _) | Request::ResolveAsAdmin(txn, _) => {
            Some(topology.decision_group_of(txn.id))
        }
        Request::Registry
        | Request::Register { .. }
        | Request::Reshape(_)
        | Request::Date(_)
        | Request::Pin(_)
        | Request::PinBegun(..)
        | Request::Stamped(_)
        | Request::Aged(..) => Some(Topology::CATALOG),
        Request::Follow(follow) => Some(follow.group),
        Request::Read(_)
        | Request::Leaders
        | Request::Admin(..)
        | Request::MissingStore(_)
        | Request::Resolves(_) => None,
    }
}

impl Work {
    /// The groups that it is waiting for.
    pub fn groups<'a>(&'a self, topology: &Topology) -> impl Iterator<Item = GroupId> + use<'a> {
        let (group, parts) = match self {
            Self::Forward(request) => (group_for(request, topology), &[][..]),
            Self::Vet(plan) => (Some(topology.decision_group_of(plan.key.id)), &[][..]),
            Self::Stamp(_) | Self::Confirm(_) | Self::Order(_) => {
                (Some(Topology::CATALOG), &[][..])
            }
            Self::Read { awaited, .. } => (None, &awaited[..]),
        };
        group.into_iter().chain(parts.iter().map(|part| part.shard))
    }

    /// A read that is waiting for its timestamp needs its shards too.
    pub fn needs_only_live_groups(&self, shared: &Shared) -> bool {
        let parts = if let Self::Stamp(plan) = self { &plan.parts[..] } else { &[] };
        let mut groups = self.groups(&shared.topology).chain(parts.iter().map(|it| it.shard));
        groups.all(|group| shared.directory.is_up(group))
    }

    /// `None` unless it goes to a decision group.
    pub fn forwarded_as(&self, topology: &Topology) -> Option<(GroupId, Kind)> {
        let (txn, kind) = match self {
            Self::Forward(Request::Commit(plan)) | Self::Vet(plan) => (plan.key, Kind::Other),
            Self::Forward(Request::Lookup(txn)) => (*txn, Kind::Other),
            Self::Forward(Request::Resolve(txn, _) | Request::ResolveAsAdmin(txn, _)) => {
                (*txn, Kind::Resolve)
            }
            Self::Forward(_)
            | Self::Stamp(_)
            | Self::Confirm(_)
            | Self::Order(_)
            | Self::Read { .. } => {
                return None;
            }
        };
        Some((topology.decision_group_of(txn.id), kind))
    }

    /// Of the request that is forwarded, if that can be large.
    fn bytes_sent(&self) -> usize {
        if let Self::Forward(Request::Commit(plan)) = self { plan.bytes() } else { 0 }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Forward(Request::Commit(plan)) | Self::Vet(plan) => plan.bytes(),
            Self::Stamp(plan) | Self::Read { plan, .. } => {
                plan.parts.iter().map(|part| part.queries.len()).sum()
            }
            Self::Forward(_) | Self::Confirm(_) | Self::Order(_) => 0,
        }
    }
}

impl Call {
    /// Those that keep tokens alive, or end someone's doubt, go ahead of new work.
    pub fn make_late(&mut self, number: u64, late: &mut VecDeque<u64>) {
        match (self.resend_at.take(), &self.work) {
            (None, _) => {}
            (
                _,
                Work::Forward(
                    Request::Registry | Request::Resolve(..) | Request::ResolveAsAdmin(..),
                ),
            ) => late.push_front(number),
            _ => late.push_back(number),
        }
    }

    /// If not, the call is now held until [`Gateway::forward`](super::Gateway::forward) sends it.
    pub fn may_go(
        &self,
        number: u64,
        forwarding: &mut BTreeMap<GroupId, Forwarding>,
        topology: &Topology,
    ) -> bool {
        self.work.forwarded_as(topology).is_none_or(|(group, kind)| {
            forwarding.get_mut(&group).expect("it decides").offer(number, kind, self.began)
        })
    }

    /// Never later than usual, because timers that are set in order cost least.
    pub fn next_timer(&self, now: Moment) -> Moment {
        self.resend_at.unwrap_or(self.deadline).min(self.deadline).min(now + RESEND_AFTER)
    }

    pub fn send(&mut self, number: u64, elections: u64, shared: &mut Shared) {
        let now = shared.clock.now;
        self.last_sent = now;
        // An earlier copy may be ahead of this one. To allow for more could outlast the five seconds.
        self.sends = (self.sends + 1).min(2);
        let wait = RESEND_AFTER + time_on_the_way(self.work.bytes_sent()) * self.sends;
        (self.resend_at, self.sent_after) = (Some(now + wait), elections);
        if let Work::Forward(Request::Commit(plan)) = &mut self.work
            && (plan.has_timers_to_start
                || shared.dates.has_woken_since(self.began) && plan.sets_timers())
        {
            let Some(date_ms) =
                shared.start_a_delay().filter(|_| !plan.is_ahead_of(&shared.topology))
            else {
                self.resend_at = Some(now + DATE_PERIOD);
                return;
            };
            plan.start_timers(&shared.topology, date_ms);
        }
        match &self.work {
            Work::Forward(request) => {
                // Some orders must not happen twice, so silence is no reason to send one again.
                if matches!(request, Request::Admin(..)) {
                    self.resend_at = Some(self.deadline);
                }
                let to = match (request, group_for(request, &shared.topology)) {
                    (Request::Admin(node, _), _) => Some(*node),
                    (_, group) => group.and_then(|it| Some(shared.directory.leader_of(it)?.node)),
                };
                let mut timeout = self.deadline - now;
                if now > self.began && matches!(request, Request::Commit(_)) {
                    let left = RESENT_PATIENCE.saturating_sub(now - self.began);
                    timeout = timeout.min(left.max(LEAST_PATIENCE));
                }
                if let (Some(to), &Request::Resolve(txn, token)) = (to, request)
                    && shared.topology.layout().versions.active >= ClusterVersion::BULK_RESOLVES
                {
                    return shared.gather_resolve(to, (RequestId(number), txn), token, timeout);
                }
                let message = Message::Request(RequestId(number), request.clone(), timeout);
                if let Some(to) = to {
                    shared.send(to, message);
                }
            }
            Work::Vet(plan) => {
                let group = shared.topology.decision_group_of(plan.key.id);
                let Some(leader) = shared.directory.leader_of(group) else { return };
                let (lookup, timeout) = (Request::Lookup(plan.key), self.deadline - now);
                shared.send(leader.node, Message::Request(RequestId(number), lookup, timeout));
            }
            Work::Stamp(_) | Work::Confirm(_) | Work::Order(_) => {
                shared.timestamp_client.request(Purpose::Read(number), now)
            }
            &Work::Read { ref awaited, fresh, ref gathered, .. } => {
                let (snapshot, patience) = (gathered.snapshot(), self.deadline - now);
                for part in awaited {
                    let (fence, queries) =
                        (shared.timestamp_client.fence_of(part.shard), part.queries.clone());
                    let (origin, now) = (None, fresh);
                    let read =
                        ShardRead { number, origin, snapshot, now, fence, queries, patience };
                    send_read(part.shard, read, shared);
                }
            }
        }
    }
}

fn send_read(shard: GroupId, read: ShardRead, shared: &mut Shared) {
    let tips = shared.timestamp_client.deposits.tips_of(shard);
    if let Some(helper) = shared.detours.helper_for(read.number, shared.directory.lag_of(shard)) {
        probe!("a read goes by way of another coordinator");
        // The detour ends with the leader's next answer.
        shared.directory.doubt(shard);
        match tips.is_empty() {
            true => shared.send(helper, ToCoordinator::RelayRead(shard, read)),
            false => shared.send(helper, AboutPledges::RelayRead(shard, read, tips)),
        }
    } else if let Some(leader) = shared.directory.leader_of(shard) {
        shared.send(leader.node, ToShard::read(read, tips));
    }
}
