//! A stored timer counts from the date in its setter's id, which may be long before the transaction was sent.
//! So the gateway adds the id's age to the delay. The digest stays, so every copy is still the same transaction.
//! A gateway whose clocks stood still adds too little, and then it is done again.

use std::collections::BTreeMap;

use ledgerline_model::timer::{self, Change, Event, Seal};
use ledgerline_model::{Action, GroupId, Topology, TxnId};

use crate::replan::store_of;
use crate::timing::TIMER_GRACE;
use crate::{Branch, BranchBody, CommitPlan, Step, Timer, codec, work};

/// After a step of the clocks a timer waits until its delay has elapsed. It may wait so much more, to save a step.
const UNNOTED_MS: u64 = 1_000;

impl CommitPlan {
    /// Makes its timers count from no earlier than this date, though they may have been started before.
    pub fn start_timers(&mut self, topology: &Topology, arrival_ms: u64) {
        self.has_timers_to_start = false;
        let (id, age_ms) = (self.key.id, arrival_ms.saturating_sub(self.key.id.unix_ms()));
        let is_too_little = |added_ms: u64| age_ms > added_ms + TIMER_GRACE.as_millis() as u64;
        if is_too_little(0) && self.added_ms().is_some_and(is_too_little) {
            self.revise(topology, self.omitted(), |steps| {
                shorten(steps);
                lengthen(steps, topology, id, age_ms);
            });
        }
    }

    pub fn sets_timers(&self) -> bool {
        self.added_ms().is_some()
    }

    /// What its timers have been lengthened by. `None` if it sets none.
    fn added_ms(&self) -> Option<u64> {
        work::charge(self.bytes() as u64);
        let decode = |it: &Branch| codec::decode(&it.body).expect("a coordinator encoded it");
        let steps = self.branches.iter().map(decode).flat_map(|it: BranchBody| it.steps);
        let added = steps.filter_map(|mut step| match *change_in(&mut step)? {
            Change::Set { .. } => Some(0),
            Change::Lengthened(by_ms) => Some(by_ms),
            _ => None,
        });
        added.max()
    }
}

/// Takes back any earlier [`lengthen`], but for its seals.
fn shorten(steps: &mut Vec<(GroupId, Step)>) {
    let mut added_ms = 0;
    steps.retain_mut(|(_, step)| match change_in(step) {
        Some(Change::Lengthened(by_ms)) => {
            added_ms = *by_ms;
            false
        }
        change => !matches!(change, Some(Change::Asked(..))),
    });
    for (_, step) in steps {
        if let Some(Change::Set { after_ms, .. }) = change_in(step) {
            *after_ms -= added_ms;
        }
    }
}

fn lengthen(steps: &mut Vec<(GroupId, Step)>, topology: &Topology, id: TxnId, by_ms: u64) {
    let mut notes = Vec::new();
    let is_noted = by_ms > UNNOTED_MS;
    let last_op = steps.iter().map(|it| it.1.op).max().unwrap_or(0);
    for (shard, Step { op, action, .. }) in &mut *steps {
        if let Action::Timer(timer::Op { partition, key, change }) = action
            && let Change::Set { after_ms, seal, .. } = change
        {
            let asked_ms = is_noted.then_some(*after_ms);
            *after_ms += by_ms;
            let (partition, key) = (partition.clone(), key.clone());
            let note = timer::Op { partition, key, change: Change::Lengthened(by_ms) };
            notes.extend(asked_ms.map(|ms| {
                let asked = timer::Op { change: Change::Asked(*seal, ms), ..note.clone() };
                (*shard, Step { op: last_op, leg: 0, action: Action::Timer(asked) })
            }));
            notes.push((*shard, Step { op: *op, leg: 0, action: Action::Timer(note) }));
        }
    }
    steps.append(&mut notes);
    reseal(steps, topology, id);
}

/// Gives each timer the seal of what it is now, in every step that names it by its old one.
pub(crate) fn reseal(steps: &mut [(GroupId, Step)], topology: &Topology, id: TxnId) {
    let (mut setters, mut asked_ms, mut new_seals) =
        (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for change in steps.iter_mut().filter_map(|(_, step)| change_in(step)) {
        setters.extend(change.setter());
        if let Change::Asked(seal, ms) = *change {
            asked_ms.insert(seal, ms);
        }
    }
    for (shard, Step { op, action, .. }) in &*steps {
        if let Action::Timer(timer::Op { partition, key, change }) = action
            && let Change::Set { after_ms, ops, seal } = change
        {
            let timer = Timer { set_by: (id, *op), partition, key, after_ms: *after_ms, ops };
            let stored = Timer::with_setter(codec::encode(&timer), setters.get(seal).copied());
            let stored = Timer::with_asked(stored, asked_ms.get(seal).copied());
            new_seals.insert(*seal, Seal::of(&store_of(topology, *shard).name, &stored));
        }
    }
    for (_, step) in steps {
        if let Some(
            Change::Set { seal, .. }
            | Change::Pledge(seal)
            | Change::SetBy(seal, _)
            | Change::SetByToken(seal, ..)
            | Change::Asked(seal, _)
            | Change::Register(_, Event::Set(seal)),
        ) = change_in(step)
        {
            *seal = new_seals[seal];
        }
    }
}

/// Gives the timers of one branch the delays that they were sent with.
pub(crate) fn undo(steps: &mut [Step]) {
    let mut added_ms = BTreeMap::new();
    for step in steps.iter_mut().rev() {
        let op = step.op;
        match change_in(step) {
            Some(Change::Lengthened(by_ms)) => drop(added_ms.insert(op, *by_ms)),
            Some(Change::Set { after_ms, .. }) => {
                *after_ms = after_ms.saturating_sub(added_ms.remove(&op).unwrap_or(0))
            }
            _ => {}
        }
    }
}

fn change_in(step: &mut Step) -> Option<&mut Change> {
    if let Action::Timer(op) = &mut step.action { Some(&mut op.change) } else { None }
}

#[cfg(test)]
mod tests {
    use ledgerline_model::cluster::{ClusterFile, StoreEntry};
    use ledgerline_model::{AppId, Op, StoreKind, Timestamp, Transaction, kv, ledger};
    use ledgerline_model::{access::TokenId, timer::Setter};

    use super::*;
    use crate::changes::LoggedCommit;

    #[test]
    fn a_signed_transfer_names_no_setter() {
        let (from, to) = ("held".into(), "ann".into());
        let transfer = ledger::Op::Transfer { from, to, amount: 1, memo: Default::default() };
        let ops = vec![Op { store: "s".into(), action: Action::Signed(AppId(7), transfer) }];
        let set_by = (TxnId::from_parts(1_000, 1), 0);
        let timer = codec::encode(&Timer { set_by, partition: "p", key: "k", after_ms: 1, ops });
        for setter in [None, by(8, None)] {
            let stored = Timer::with_setter(timer.clone(), setter);
            assert_eq!(Timer::decode(&stored, &one_store(StoreKind::Ledger)).unwrap().1, setter);
        }
    }

    #[test]
    fn a_stored_timer_gives_back_its_setter_and_the_delay_that_was_asked_for() {
        let (set_by, ops) = ((TxnId::from_parts(1_000, 1), 0), Vec::<Op>::new());
        let timer = codec::encode(&Timer { set_by, partition: "p", key: "k", after_ms: 900, ops });
        for setter in [0, 1, u64::MAX].into_iter().flat_map(|app| {
            [None, by(app, None), by(app, Some(0)), by(app, Some(1)), by(app, Some(u64::MAX))]
        }) {
            for asked_ms in [None, Some(0), Some(300)] {
                let stored = Timer::with_asked(Timer::with_setter(timer.clone(), setter), asked_ms);
                let (_, found, delay) = Timer::decode(&stored, &one_store(StoreKind::Kv)).unwrap();
                assert_eq!((found, delay.as_millis() as u64), (setter, asked_ms.unwrap_or(900)));
            }
        }
    }

    fn by(app: u64, token: Option<u64>) -> Option<Setter> {
        Some(Setter { app: AppId(app), token: token.map(TokenId) })
    }

    fn one_store(kind: StoreKind) -> Topology {
        let members = |group: &str| Vec::from([0, 1, 2].map(|member| format!("{group}{member}")));
        let store = StoreEntry { name: "s".into(), kind, shards: vec![members("s")] };
        let file = ClusterFile::of_groups(members("c"), vec![members("c")], vec![store]);
        Topology::new(file).unwrap()
    }

    #[test]
    fn the_change_feed_shows_the_delay_that_was_sent() {
        let topology = one_store(StoreKind::Kv);
        let op = |action| Op { store: "s".into(), action };
        let set = |(key, after_ms): (&str, u64)| {
            let (partition, key) = ("carts".into(), key.into());
            let free = kv::Op {
                partition: "gala".into(),
                key: "1".into(),
                condition: Default::default(),
                change: kv::Change::Delete,
            };
            let change = Change::set(after_ms, vec![op(Action::Kv(free))]);
            op(Action::Timer(timer::Op { partition, key, change }))
        };
        let (id, ops) = (TxnId::from_parts(1_000, 1), Vec::from([("a", 5), ("b", 70)].map(set)));
        let sent = Transaction { id, ops, basis: None };
        let mut plan = CommitPlan::new(&topology, AppId::default(), &sent).unwrap();
        let bytes = plan.bytes();
        plan.start_timers(&topology, 660_000);
        assert!(plan.bytes() > bytes);
        let branches = plan.branches.iter().map(|it| (it.shard, it.body[..].into())).collect();
        let commit = LoggedCommit { id, at: Timestamp(1), branches };
        assert_eq!(commit.assemble(topology.layout(), |_| true).unwrap().ops, sent.ops);
    }
}
