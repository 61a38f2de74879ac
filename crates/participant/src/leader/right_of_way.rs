//! A branch on many busy keys gets the right of way to all of them at once.
//!
//! It waits for one key at a time, and by the time that is free, others have been taken. So once it has missed a few, younger
//! branches that need any of its keys wait at a *gate*. The holders then drain within one commit's time, and it goes through.
//!
//! A holder that is in doubt would keep the gate shut for nothing. So it is not shut while one has a key that the branch needs,
//! and it opens once one could be. `journal/bugs/many-busy-keys-starve.md` has the rest.

use std::collections::BTreeSet;

use ledgerline_model::{Operation, Risk};
use ledgerline_protocol::timing::IN_DOUBT_AFTER;
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{Moment, probe};

use super::branches::Branch;
use super::{Context, Leader};
use crate::branch::effect::{Effect, Kind};
use crate::locks::{LockMode, Obstacle, Ticket, Urgency};
use crate::mvcc::key::{is_before, partition_prefix};
use crate::{Key, Span, Store};

/// How many keys a branch must have seen come free in vain. Each takes up to one commit's time.
const MISSES: usize = 3;
/// A branch with no more steps, and no reads, soon returns to a key, and then keeps its places. Guessed.
const FEW_STEPS: usize = 16;
/// If more than so many effects are in doubt, one is taken to be in the way. To look at them all would make a long turn.
const MOST_EFFECTS: usize = 4_096;
/// The estimated cost of looking at one key or range.
const KEY_WORK: Work = 100;

pub struct RightOfWay {
    ticket: Ticket,
    since: Moment,
    keys: BTreeSet<Key>,
    /// The start and the end of each scan.
    ranges: Vec<(Key, Option<Key>)>,
}

impl RightOfWay {
    fn of(branch: &Branch, store: &dyn Store, since: Moment) -> Self {
        // An addition without bounds waits for no other.
        let steps =
            branch.body.steps.iter().filter(|it| it.action.risk(it.leg.into()) > Risk::None);
        let mut keys = BTreeSet::from_iter(steps.filter_map(|it| Some(store.first_key(it)?.0)));
        let mut ranges = Vec::new();
        for query in &branch.body.reads {
            match store.span(query) {
                Span::Only(key) => _ = keys.insert(key),
                Span::From(start, end) => ranges.push((start, end)),
            }
        }
        work::charge(KEY_WORK * (keys.len() + ranges.len()) as Work);
        Self { ticket: branch.ticket, since, keys, ranges }
    }

    /// Whether the effect may be on a key that it covers, or on one of these. A range stands for its partition.
    fn meets(&self, Effect { key, kind }: Effect, own: &BTreeSet<Key>) -> bool {
        if !matches!(kind, Kind::CheckFrom | Kind::CheckUntil(_)) {
            return own.contains(key) || self.covers(&Key::from_bytes(key));
        }
        let prefix = partition_prefix(key);
        own.range(Key::from_bytes(prefix)..).next().is_some_and(|it| it.starts_with(prefix))
    }

    fn covers(&self, key: &Key) -> bool {
        work::charge(KEY_WORK + self.ranges.len() as Work);
        let has_it = |(start, end): &(Key, Option<Key>)| {
            start <= key
                && key.starts_with(partition_prefix(start))
                && is_before(key, end.as_deref())
        };
        self.keys.contains(key) || self.ranges.iter().any(has_it)
    }
}

impl Leader {
    /// The branch is about to wait for a key.
    pub(super) fn consider_right_of_way(&mut self, branch: &mut Branch, cx: &Context) {
        let is_wide = branch.body.steps.len() > FEW_STEPS || !branch.body.reads.is_empty();
        if is_wide
            && branch.missed_keys.len() >= MISSES
            && !branch.has_had_right_of_way
            && self.right_of_way.is_none()
        {
            // One that is refused does not ask again, since the answer takes a look at every holder.
            branch.has_had_right_of_way = true;
            let wanted = RightOfWay::of(branch, cx.setup.store, cx.now);
            if !self.needs_a_key_in_doubt(branch, &wanted, cx) {
                probe!("a branch on many busy keys gets the right of way");
                self.right_of_way = Some(wanted.into());
            }
        }
    }

    fn needs_a_key_in_doubt(&self, branch: &Branch, wanted: &RightOfWay, cx: &Context) -> bool {
        let is_in_doubt = |since| cx.now - since >= IN_DOUBT_AFTER;
        if !self.holders.oldest_since().is_some_and(is_in_doubt) {
            return false;
        }
        work::charge(KEY_WORK * branch.body.steps.len() as Work);
        let steps = branch.body.steps.iter();
        let own = BTreeSet::from_iter(steps.filter_map(|it| Some(cx.setup.store.first_key(it)?.0)));
        let in_doubt = self.holders.iter().filter(|it| is_in_doubt(it.since));
        let mut effects = in_doubt.flat_map(|it| it.intent.effects());
        effects.by_ref().take(MOST_EFFECTS).any(|it| wanted.meets(it, &own))
            || effects.next().is_some()
    }

    /// Where the branch must wait, if an older one has the right of way to one of its keys.
    #[inline]
    pub(super) fn gate_for(&self, branch: &Branch, cx: &Context) -> Option<Obstacle> {
        let older = self.right_of_way.as_ref().filter(|it| it.ticket < branch.ticket)?;
        let mut keys = branch.body.steps.iter().filter_map(|it| cx.setup.store.first_key(it));
        // All of that lane try again when it is woken, and none has priority.
        keys.any(|(key, _)| older.covers(&key))
            .then(|| Obstacle { key: gate(), mode: LockMode::Stuck })
    }

    /// The branch has ended.
    #[inline]
    pub(super) fn end_right_of_way(&mut self, ticket: Ticket) {
        if self.right_of_way.take_if(|it| it.ticket == ticket).is_some() {
            self.keys.locks.queues.wake(&gate(), Urgency::Now);
        }
    }

    pub(super) fn expire_right_of_way(&mut self, now: Moment) {
        if let Some(late) = self.right_of_way.as_ref().filter(|it| now - it.since >= IN_DOUBT_AFTER)
        {
            self.end_right_of_way(late.ticket);
        }
    }
}

pub fn is_gate(obstacle: &Obstacle) -> bool {
    obstacle.key == gate()
}

/// Nobody holds this key, and no store can name it.
fn gate() -> Key {
    Key::new("", [0xfe])
}
