//! What the operations of timers do. Any type of store can hold pledges, so this goes around each.
//!
//! A timer has two rows. A small one under its key says how it stands, and one in the shard's schedule has
//! all of it. Cancelling moves the second to the schedule's front, until a coordinator has released its pledges.
//!
//! Its registrar has a third, with its seal. That is emptied when it ends, and never deleted: a name without a
//! row may be that of a timer from before there were registrars, or from before a restore changed its registrar.
//! When such a timer fires, its name goes on one of a fixed number of lists.

use ledgerline_model::timer::{self, Change, Event, Seal, State};
use ledgerline_model::{Action, Answer, Query, Reason, TxnId, Versioned, export};
use ledgerline_participant::{
    Draft, Exported, Found, Key, PageSelection, RowFilter, Selection, Span, Stop, Store, Value,
};
use ledgerline_protocol::{Step, Timer, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub struct WithTimers<S>(pub S);

/// What the names of a partition's hidden rows begin with, besides [the timers' own](Key::timer).
const PLEDGE: &[u8] = b"p";
const REGISTRATION: &[u8] = b"r";
const FIRED: &[u8] = b"f";

/// Of the names of unregistered timers that have fired, in each of a registrar's partitions. A full list counts as
/// having every name. They are bounded, or a shard could fill this one's disk by inventing timers that touch only itself.
const FIRED_LISTS: u64 = 1_024;
const FIRED_NAMES: usize = 512;

#[derive(Serialize, Deserialize)]
struct Row {
    state: State,
    seal: Seal,
}

impl<S: Store> Store for WithTimers<S> {
    fn prepare(&self, step: &Step, txn: TxnId, draft: &mut Draft) -> Result<(), Stop> {
        let Action::Timer(op) = &step.action else { return self.0.prepare(step, txn, draft) };
        prepare(op, (txn, step.op), draft)
    }

    fn first_key(&self, step: &Step) -> Option<(Key, bool)> {
        self.0.first_key(step)
    }

    fn span(&self, query: &Query) -> Span {
        if let Query::Timers(scan) = query {
            let (start, end) = bounds(query.partition(), scan);
            return Span::From(start, Some(end));
        }
        let Query::Timer(get) = query else { return self.0.span(query) };
        Span::Only(Key::timer(&get.partition, &get.key))
    }

    fn select(&self, query: &Query) -> (Selection, Answer) {
        if let Query::Timers(scan) = query {
            let (start, end) = bounds(query.partition(), scan);
            let timer::Scan { failed, limit, .. } = **scan;
            let passes: RowFilter = Box::new(move |row| decode::<Row>(row).state.passes(failed));
            let (is_reversed, filter, appended_at) = (false, Some(passes), None);
            let page = PageSelection { start, end, is_reversed, limit, filter, appended_at };
            return (Selection::Page(page), Answer::Timers(crate::empty_page()));
        }
        let Query::Timer(get) = query else { return self.0.select(query) };
        (Selection::Key(Key::timer(&get.partition, &get.key)), Answer::Timer(None))
    }

    fn collect(&self, answer: &mut Answer, name: &[u8], found: Found) {
        let Answer::Timer(timer) = answer else { return self.0.collect(answer, name, found) };
        *timer =
            Some(Versioned { value: decode::<Row>(&found.value).state, version: found.version });
    }

    fn role_in_export(&self, name: &[u8]) -> Exported {
        self.0.role_in_export(name)
    }

    fn export(&self, items: &mut Vec<export::Row>, partition: &str, name: &[u8], found: Found) {
        self.0.export(items, partition, name, found);
    }

    fn shows_versions(&self) -> bool {
        self.0.shows_versions()
    }

    fn continue_after(&self, answer: &mut Answer, name: &[u8]) {
        let Answer::Timers(page) = answer else { return self.0.continue_after(answer, name) };
        // One byte marks the name as a timer's.
        page.next = Some(crate::text(&name[1..]));
    }

    fn timer_in(&self, row: &Value) -> State {
        decode::<Row>(row).state
    }
}

fn prepare(op: &timer::Op, set_by: (TxnId, u16), draft: &mut Draft) -> Result<(), Stop> {
    let timer::Op { partition, key, change } = op;
    let pledge = |seal: Seal| Key::hidden(partition, PLEDGE).then(&seal.0);
    let scheduled = |row: &Row| Key::scheduled(Some(row.state.due), row.seal, partition);
    let have_cleared = |row: &Row, draft: &mut Draft| {
        // One that has failed has left its place in the schedule.
        let Some(timer) = draft.get(&scheduled(row))?.map(|it| it.value.into_owned()) else {
            return Ok(());
        };
        draft.write(&scheduled(row), None)?;
        draft.write(&Key::scheduled(None, row.seal, partition), Some(timer))
    };
    match *change {
        Change::Set { after_ms, ref ops, seal } => {
            let own = Key::timer(partition, key);
            // To replace a timer would drop the undoing of whatever it was set for.
            require(draft.get(&own)?.is_none())?;
            let timer = Timer { set_by, partition, key, after_ms, ops };
            let row = Row { state: State { due: timer.due(), failure: None }, seal };
            draft.write(&own, encode(&row))?;
            draft.write(&scheduled(&row), encode(&timer))
        }
        Change::Cancel => {
            let row = take(&Key::timer(partition, key), draft, |_| true)?;
            have_cleared(&row, draft)
        }
        Change::Fire(seal) => {
            let row = take(&Key::timer(partition, key), draft, |row| row.is_pending(seal))?;
            draft.write(&scheduled(&row), None)
        }
        Change::Fail(seal, failure) => {
            let own = Key::timer(partition, key);
            let mut row = take(&own, draft, |row| row.is_pending(seal))?;
            row.state.failure = Some(failure);
            draft.write(&own, encode(&row))?;
            // A coordinator releases the pledges in the same transaction, but a restore sees only this shard.
            match seal {
                Seal::ANY => have_cleared(&row, draft),
                _ => draft.write(&scheduled(&row), None),
            }
        }
        Change::Forget(seal) => draft.write(&Key::scheduled(None, seal, partition), None),
        Change::Pledge(seal) => draft.write(&pledge(seal), crate::blob("")),
        Change::Redeem(seal) => require(remove(&pledge(seal), draft)?),
        Change::Release(seal) => remove(&pledge(seal), draft).map(drop),
        Change::Lengthened(_) => Ok(()),
        Change::SetBy(seal, _) | Change::SetByToken(seal, ..) => {
            let setter = op.change.setter().map(|(_, it)| it);
            extend(op, seal, draft, |it| Timer::with_setter(it, setter))
        }
        Change::Asked(seal, ms) => extend(op, seal, draft, |it| Timer::with_asked(it, Some(ms))),
        Change::Register(name, event) => register(partition, name, event, draft),
    }
}

/// Adds to the stored timer that this transaction sets.
fn extend(
    timer::Op { partition, key, .. }: &timer::Op,
    seal: Seal,
    draft: &mut Draft,
    add: impl FnOnce(Vec<u8>) -> Vec<u8>,
) -> Result<(), Stop> {
    let row = draft.get(&Key::timer(partition, key))?.map(|it| decode::<Row>(&it.value));
    // The same transaction may have cancelled it.
    let due = row.filter(|it| it.seal == seal).map(|it| it.state.due);
    let place = Key::scheduled(due, seal, partition);
    let Some(Value::Blob(timer)) = draft.get(&place)?.map(|it| it.value) else {
        return require(false);
    };
    let extended = add(timer.to_vec());
    draft.write(&place, Some(Value::Blob(extended.into())))
}

fn register(partition: &str, name: Seal, event: Event, draft: &mut Draft) -> Result<(), Stop> {
    let key = &Key::hidden(partition, REGISTRATION).then(&name.0);
    if let Event::Set(seal) = event {
        return draft.write(key, encode(&Some(seal)));
    }
    match (event, draft.get(key)?.map(|it| decode::<Option<Seal>>(&it.value))) {
        (Event::Cleared, _) => {}
        (Event::Fired(_), None) => return Ok(()),
        (Event::FiredAndNoted(_) | Event::Cancelled, None) => {
            let name = u128::from_le_bytes(name.0);
            let (number, short) = ((name >> 64) as u64 % FIRED_LISTS, name as u64);
            let list = Key::hidden(partition, FIRED).then(&number.to_be_bytes());
            let mut names: Vec<u64> =
                draft.get(&list)?.map_or_else(Vec::new, |it| decode(&it.value));
            let is_listed = names.len() == FIRED_NAMES || names.contains(&short);
            if event != Event::Cancelled {
                names.extend((!is_listed).then_some(short));
                return draft.write(&list, encode(&names));
            }
            require(!is_listed)?;
        }
        (Event::Fired(seal) | Event::FiredAndNoted(seal), Some(current)) => {
            require(current == Some(seal))?
        }
        (_, row) => require(row != Some(None))?,
    }
    draft.write(key, encode(&None::<Seal>))
}

impl Row {
    fn is_pending(&self, seal: Seal) -> bool {
        [self.seal, Seal::ANY].contains(&seal) && self.state.failure.is_none()
    }
}

/// Deletes the timer's own row, and fails unless there is one that `is_wanted`.
fn take(key: &Key, draft: &mut Draft, is_wanted: impl Fn(&Row) -> bool) -> Result<Row, Stop> {
    let row = draft.get(key)?.map(|it| decode(&it.value)).filter(is_wanted);
    let row = row.ok_or(Reason::ConditionFailed)?;
    draft.write(key, None).map(|()| row)
}

/// Returns whether the pledge was there. One that is missing is not written, because a forged firing that
/// had to wait for that write would go on to its other operations, and could learn which of them fail.
fn remove(pledge: &Key, draft: &mut Draft) -> Result<bool, Stop> {
    let exists = draft.get(pledge)?.is_some();
    if exists {
        draft.write(pledge, None)?;
    }
    Ok(exists)
}

fn require(holds: bool) -> Result<(), Stop> {
    if holds { Ok(()) } else { Err(Reason::ConditionFailed.into()) }
}

/// The first key that a scan of a partition could list, and one that is above all of its timers.
fn bounds(partition: &str, scan: &timer::Scan) -> (Key, Key) {
    let all = Key::timer(partition, "");
    let after = scan.after.as_ref().map(|it| Key::timer(partition, it).then(&[0]));
    (after.unwrap_or_else(|| all.clone()), all.then(&[0xff]))
}

fn encode(row: &impl Serialize) -> Option<Value<'static>> {
    Some(Value::Blob(codec::encode(row).into()))
}

fn decode<T: DeserializeOwned>(value: &Value) -> T {
    let Value::Blob(bytes) = value else { unreachable!("a timer is a blob") };
    codec::decode(bytes).expect("rows are checksummed")
}
