//! Tells decision leaders what is in a branch's way, so that they can explain it. Nothing here affects a transaction.
//!
//! A branch that is voted on promptly costs nothing. The others are looked at once, by a sweep.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_model::{Action, Reason, layout::ClusterVersion, ledger};
use ledgerline_protocol::notes::{Hindrance, Names, Wait};
use ledgerline_protocol::work::{self, Work};
use ledgerline_protocol::{Every, Moment, Reply, TxnKey};

use super::{Context, Leader, branches, branches::Branch, replay_limit, reply};
use crate::branch::evaluation::{Evaluation, Verdict};
use crate::locks::{Obstacle, Ticket};
use crate::mvcc::key;

/// Together these are less than what makes a transaction [slow](ledgerline_model::explain::SLOW).
const LONG_WAIT: Duration = Duration::from_millis(50);
const SWEEP_EVERY: Duration = Duration::from_millis(25);
/// The most that one sweep looks at. Under overload, the rest go unexplained.
const BRANCHES: usize = 128;
const EFFECTS: usize = 8_192;
const GLANCE_WORK: Work = 20;

pub struct Sweep {
    every: Every,
    next: Ticket,
}

impl Default for Sweep {
    fn default() -> Self {
        Self { every: Every::new(SWEEP_EVERY), next: 0 }
    }
}

impl Leader {
    pub(super) fn report_long_waits(&mut self, cx: &mut Context) {
        if !self.sweep.every.is_due(cx.now) || !is_understood(cx) {
            return;
        }
        let is_late = |it: &&Branch| self.time_served(it.since, cx.now) >= LONG_WAIT;
        let late = self.branches.iter_from(self.sweep.next).take_while(is_late);
        let late = Vec::from_iter(late.take(BRANCHES));
        let Some(next) = late.last().map(|it| it.ticket + 1) else { return };
        let holders = self.holders_of(late.iter().filter_map(|it| it.obstacle.as_ref()));
        for branch in late {
            let wait = match &branch.obstacle {
                Some(obstacle) if replay_limit::is_room(obstacle) => Wait::Log,
                Some(Obstacle { key, .. }) => {
                    let in_line =
                        self.keys.locks.queues.waiters_for(key).min(u16::MAX.into()) as u16;
                    Wait::Key(names_of(key), holders[&key[..]].map(|it| it.1), in_line)
                }
                None if branch.is_scheduled => Wait::Thread,
                None if branch.waits_for_seats() => {
                    let partition = branches::first_partition(&branch.body).into();
                    Wait::Seats(Names { partition, key: None })
                }
                None => Wait::Disk,
            };
            tell(branch, Hindrance::Waits(wait), cx);
        }
        self.sweep.next = next;
    }

    /// Who has held each key for longest, and since when.
    fn holders_of<'a>(
        &self,
        obstacles: impl Iterator<Item = &'a Obstacle>,
    ) -> BTreeMap<&'a [u8], Option<(Moment, TxnKey)>> {
        let mut found = BTreeMap::from_iter(obstacles.map(|it| (&it.key[..], None)));
        let most = if found.is_empty() { 0 } else { EFFECTS };
        let effects = self.holders.iter().flat_map(|it| it.intent.effects().map(move |e| (it, e)));
        for (holder, effect) in effects.take(most) {
            work::charge(GLANCE_WORK);
            if let (Some(oldest), Some(app)) = (found.get_mut(effect.key), holder.app)
                && oldest.is_none_or(|(since, _)| holder.since < since)
            {
                *oldest = Some((holder.since, TxnKey { id: holder.intent.txn, app }));
            }
        }
        found
    }
}

/// The branch is about to be refused as busy.
pub fn report_crowd(branch: &Branch, obstacle: &Obstacle, cx: &mut Context) {
    let is_room = replay_limit::is_room(obstacle);
    let wait = if is_room { Wait::Log } else { Wait::Crowd(names_of(&obstacle.key)) };
    tell(branch, Hindrance::Waits(wait), cx);
}

/// Says nothing where the reason and the operation show the key, as they do for a buyer who has lost a race.
pub fn report_failure(branch: &Branch, verdict: &Verdict, done: &Evaluation, cx: &mut Context) {
    let &Verdict::Refused(reason, op) = verdict else { return };
    let (read, step) = done.last_read_and_step();
    let names = match (reason, op, branch.body.steps.get(step)) {
        (Reason::Conflict, None, _) => branch
            .body
            .reads
            .get(read)
            .map(|query| Names { partition: query.partition().into(), key: query.key().cloned() }),
        (Reason::InsufficientFunds, ..) | (_, None, _) | (.., None) => None,
        (.., Some(step)) => match &step.action {
            Action::Ledger(ledger::Op::Transfer { .. }) | Action::Signed(..) => {
                let account = step.action.partitions().nth(step.leg.into());
                account.map(|it| Names { partition: it.into(), key: None })
            }
            _ => None,
        },
    };
    if let Some(names) = names {
        tell(branch, Hindrance::Fails(reason, op, names), cx);
    }
}

fn names_of(key: &[u8]) -> Option<Names> {
    let (partition, name) = key::split(key);
    let text = |bytes| str::from_utf8(bytes).ok().map(Into::into);
    // The gate of the right of way is in no partition.
    let partition = text(partition).filter(|_| !partition.is_empty())?;
    Some(Names { partition, key: text(name) })
}

fn tell(branch: &Branch, hindrance: Hindrance, cx: &mut Context) {
    if is_understood(cx) {
        reply(cx.out, branch.coordinator, branch.attempt, Reply::Hindered(hindrance.into()));
    }
}

fn is_understood(cx: &Context) -> bool {
    cx.setup.topology.layout().versions.active >= ClusterVersion::EXPLANATIONS
}
