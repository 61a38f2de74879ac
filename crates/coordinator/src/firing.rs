//! Fires the timers that shards offer, as one more client of the gateway.
//!
//! Each try is an ordinary transaction under a new id, and is safe to lose or repeat: the shard offers a timer
//! until it is gone, and only one transaction can redeem its pledges. All that is decided here is whether the
//! deadline has passed, and whether whoever set it may still do what it holds.

use std::collections::{BTreeMap, VecDeque};
use std::{mem, time::Duration};

use ledgerline_model::timer::{Failure, Seal};
use ledgerline_model::{AppId, GroupId, Op, Outcome, Reason, Text, Transaction, TxnId};
use ledgerline_protocol::timing::FIRING_TIMEOUT;
use ledgerline_protocol::{
    CommitPlan, Every, Moment, Request, RequestId, Response, Timer, TimerOffer, probe, work,
};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::Shared;
use crate::gateway::Gateway;
use crate::shared::budget::cost;

/// Requests are numbered from here, far from any that a driver makes.
const FIRST_REQUEST: u64 = 1 << 63;
/// What may wait, and what may be under way. A timer counts as its encoding and a constant.
const BYTES: usize = 16 << 20;
const TIMER_BYTES: usize = 512;
/// Cancelled timers are cleared up together, once there are so many bytes of them or this often.
const CLEARING_BYTES: usize = 32 << 10;
const CLEARING_PERIOD: Duration = Duration::from_millis(50);
const WARNING_PERIOD: Duration = Duration::from_secs(1);

pub struct Firing {
    offers: VecDeque<(GroupId, TimerOffer)>,
    offered_bytes: usize,
    under_way: BTreeMap<RequestId, (usize, Purpose)>,
    under_way_bytes: usize,
    failed: VecDeque<(Try, Failure)>,
    /// The operations that clear up after some cancelled timers, and what those count as.
    clearing: (Vec<Op>, usize),
    clearings: Every,
    warnings: Every,
    /// Counts the ids that have been drawn.
    draws: u64,
    /// How many timers it has marked as failed.
    pub failures: u64,
}

enum Purpose {
    Fire(Try),
    Fail(Try, Failure),
    Clear,
}

struct Try {
    store: Text,
    seal: Seal,
    timer: Timer,
    /// How many of its transaction's operations come before the timer's own.
    preamble: u16,
    /// The first was refused. So it has ended meanwhile, and cannot be marked, unless only its registrar thinks so.
    may_be_gone: bool,
}

impl Firing {
    pub fn new() -> Self {
        Self {
            offers: VecDeque::new(),
            offered_bytes: 0,
            under_way: BTreeMap::new(),
            under_way_bytes: 0,
            failed: VecDeque::new(),
            clearing: Default::default(),
            clearings: Every::new(CLEARING_PERIOD),
            warnings: Every::new(WARNING_PERIOD),
            draws: 0,
            failures: 0,
        }
    }

    /// Otherwise shards are not told the date, and so turn to other coordinators.
    pub fn has_room(&self) -> bool {
        self.offered_bytes < BYTES / 16
    }

    pub fn handle_offers(&mut self, shard: GroupId, offers: Vec<TimerOffer>) {
        for offer in offers {
            if self.offered_bytes < BYTES {
                self.offered_bytes += bytes_of(&offer);
                self.offers.push_back((shard, offer));
            }
        }
    }

    /// Takes its own out of the gateway's responses.
    pub fn take_responses(&mut self, responses: &mut Vec<(RequestId, Response)>, now: Moment) {
        if self.under_way.is_empty() {
            return;
        }
        responses.retain(|(id, response)| {
            let Some((bytes, purpose)) = self.under_way.remove(id) else { return true };
            self.under_way_bytes -= bytes;
            let abort = match response.outcome() {
                Some(Outcome::Aborted { reason, op }) => Some((reason, op)),
                _ => None,
            };
            match (purpose, abort) {
                (Purpose::Fire(tried), Some((reason, op))) if !reason.is_transient() => {
                    let may_be_gone = op == Some(0);
                    let op = op.and_then(|op| op.checked_sub(tried.preamble));
                    self.failed.push_back((Try { may_be_gone, ..tried }, Failure { reason, op }));
                }
                (Purpose::Fail(Try { may_be_gone: true, .. }, _), _)
                    if response.outcome().is_none() => {}
                // An unknown outcome may be a commit, after which the timer is not offered again.
                (Purpose::Fail(tried, failure), None) => self.report(&tried, failure, now),
                _ => {}
            }
            false
        });
    }

    pub fn turn(&mut self, gateway: &mut Gateway, shared: &mut Shared) {
        if self.offers.is_empty() && self.failed.is_empty() && self.clearing.0.is_empty() {
            return;
        }
        let (slice, groups) = (shared.budget.slice(), open_groups(shared));
        while self.under_way.len() <= shared.tuning.requests / 4
            && self.under_way_bytes < BYTES
            && shared.budget.allows(slice)
        {
            let (ops, bytes, purpose) = if let Some((tried, failure)) = self.failed.pop_front() {
                probe!("a timer fails");
                let ops = tried.timer.ending(&tried.store, tried.seal, Some(failure));
                (ops, TIMER_BYTES, Purpose::Fail(tried, failure))
            } else if self.clearing.1 >= CLEARING_BYTES
                || self.clearing.1 > 0 && self.clearings.is_due(shared.clock.now)
            {
                let (ops, bytes) = mem::take(&mut self.clearing);
                (ops, bytes, Purpose::Clear)
            } else if let Some((shard, offer)) = self.offers.pop_front() {
                self.offered_bytes -= bytes_of(&offer);
                let Some((ops, tried)) = self.consider(shard, &offer, shared) else { continue };
                (ops, bytes_of(&offer), Purpose::Fire(tried))
            } else {
                return;
            };
            work::charge(ops.len() as u64 * cost::MESSAGE);
            let txn = Transaction { id: self.draw_id(&groups, shared), ops, basis: None };
            match CommitPlan::new(&shared.topology, AppId::default(), &txn) {
                Ok(plan) => {
                    let id = RequestId(FIRST_REQUEST + self.draws);
                    self.under_way.insert(id, (bytes, purpose));
                    self.under_way_bytes += bytes;
                    gateway.accept(id, Request::Commit(plan), FIRING_TIMEOUT, shared);
                }
                Err(_) => {
                    if let Purpose::Fire(tried) = purpose {
                        self.failed
                            .push_back((tried, Failure { reason: Reason::TooLarge, op: None }));
                    }
                }
            }
        }
    }

    /// Returns the transaction that fires the timer, if it is due. An offer that does not fit this
    /// node's layout is dropped, since that may be the one that is out of date.
    fn consider(
        &mut self,
        shard: GroupId,
        offer: &TimerOffer,
        shared: &Shared,
    ) -> Option<(Vec<Op>, Try)> {
        work::charge(cost::STEP + 2 * offer.timer.len() as u64);
        let topology = &shared.topology;
        let store = &topology.stores()[topology.find_group(shard)?.store()?];
        let (timer, setter, delay) = Timer::decode(&offer.timer, topology)?;
        if store.shard_of(&timer.partition) != shard {
            return None;
        }
        let seal = Seal::of(&store.name, &offer.timer);
        if offer.is_cancelled {
            self.clearing.0.extend(timer.ending(&store.name, seal, None));
            self.clearing.1 += bytes_of(offer);
            return None;
        }
        let (ops, tried) = (shared.reached_after_ms(delay)? >= timer.due().0).then(|| {
            let ops = timer.firing(&store.name, seal);
            let preamble = (ops.len() - timer.ops.len()) as u16;
            (
                ops,
                Try {
                    store: store.name.as_str().into(),
                    seal,
                    timer,
                    preamble,
                    may_be_gone: false,
                },
            )
        })?;
        if let Some(setter) = setter
            && !shared.tokens.still_allow(setter, &tried.timer.ops, shared.clock.now)?
        {
            self.failed.push_back((tried, Failure { reason: Reason::Cancelled, op: None }));
            return None;
        }
        Some((ops, tried))
    }

    fn report(&mut self, Try { store, timer, .. }: &Try, failure: Failure, now: Moment) {
        self.failures += 1;
        if self.warnings.is_due(now) {
            let Timer { partition, key, .. } = timer;
            tracing::warn!(%store, ?partition, ?key, ?failure, "a timer's transaction was refused");
        }
    }

    fn draw_id(&mut self, groups: &[GroupId], shared: &Shared) -> TxnId {
        let date_ms = date_ms(shared);
        loop {
            self.draws += 1;
            let id = TxnId::from_parts(
                date_ms,
                xxh3_128_with_seed(&self.draws.to_le_bytes(), shared.life),
            );
            if groups.is_empty() || groups.contains(&shared.topology.decision_group_of(id)) {
                return id;
            }
        }
    }
}

fn date_ms(shared: &Shared) -> u64 {
    shared.dates.for_a_new_id_ms().unwrap_or(shared.clock.unix_ms)
}

fn bytes_of(offer: &TimerOffer) -> usize {
    TIMER_BYTES + offer.timer.len()
}

/// The decision groups for which a client would draw its ids.
fn open_groups(shared: &Shared) -> Vec<GroupId> {
    let leaders = shared.directory.live_leaders(&shared.topology);
    let groups = shared.topology.decision_groups_at(date_ms(shared)).iter().map(|group| group.id);
    let led = groups.filter(|group| leaders[usize::from(group.0)].is_some());
    led.take(shared.topology.open_groups()).collect()
}
