//! A commit's date lies between its call and its answer, and a timer's deadline is its delay after that.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use ledgerline_model::{Action, Answer, Timestamp, timer};

use super::order::{Commit, Order};
use crate::{History, Terms, Time};

/// `docs/api.md` promises that a date is less than this before its call.
const EARLY_MS: i64 = 3_000;
/// What a gateway may add to a delay, so as to be sure of the date.
const SPARE_MS: i64 = 3_000;

pub fn check(terms: &Terms, history: &History, order: &Order) -> Result<()> {
    let mut dates = history.dates.clone();
    let commits = BTreeMap::from_iter(order.commits.iter().map(|it| (it.timestamp, it)));
    for (request, _, response) in history.calls.iter().filter_map(|call| call.as_read()) {
        for (read, answer) in request.reads.iter().zip(&response.results) {
            if let Answer::Entries(page) = answer {
                for (at, time) in page.items.iter().filter_map(|it| Some((it.timestamp, it.time?)))
                {
                    let first = *dates.entry(at).or_insert(time);
                    ensure!(first == time, "{at} was dated {first} and {time}");
                }
            }
            let timers = super::firings::timers_in(&read.query, answer).into_iter();
            for it in timers.filter(|it| it.state.failure.is_none()) {
                let (setter, due) = (commits[&it.version], it.state.due);
                let get = &timer::Get { partition: it.partition, key: it.key };
                let start_ms = due.0 - delay_ms(setter, get);
                let is_right = is_a_start(start_ms, setter, terms, history, order);
                ensure!(is_right, "{get:?}, set at {:?}, is due at {due}", setter.first_sent.at);
            }
        }
    }
    ensure!(dates.values().is_sorted(), "dates go back: {dates:?}");
    for (at, date) in dates {
        let (sent, heard) = (commits[&at].first_sent.at, heard(order, at));
        let earliest_ms = terms.date_ms(sent) - history.clocks.behind_ms(sent..=heard) - EARLY_MS;
        let latest_ms = terms.date_ms(heard) + history.clocks.ahead_ms(sent..=heard);
        ensure!(
            (earliest_ms..=latest_ms).contains(&(date.0 as i64)),
            "{at} was sent at {sent:?} and heard of at {heard:?}, but is dated {date}"
        );
    }
    Ok(())
}

fn delay_ms(setter: &Commit, get: &timer::Get) -> u64 {
    let delay = setter.transaction.ops.iter().rev().find_map(|op| match &op.action {
        Action::Timer(timer::Op {
            partition,
            key,
            change: timer::Change::Set { after_ms, .. },
        }) => ((partition, key) == (&get.partition, &get.key)).then_some(*after_ms),
        _ => None,
    });
    delay.expect("the model has this commit set it")
}

/// Whether the commit's timers may count from this date.
fn is_a_start(
    start_ms: u64,
    setter: &Commit,
    terms: &Terms,
    history: &History,
    order: &Order,
) -> bool {
    let (id, sent, heard) =
        (setter.transaction.id, setter.first_sent.at, heard(order, setter.timestamp));
    let earliest_ms = super::firings::earliest_start_ms(terms, history, id, sent..=heard);
    let latest_ms = terms.date_ms(heard) + history.clocks.most_ahead_ms(heard) + SPARE_MS;
    let is_lengthened = start_ms > id.unix_ms();
    (start_ms == id.unix_ms() || is_lengthened && start_ms as i64 <= latest_ms)
        && start_ms + SPARE_MS as u64 >= earliest_ms
}

/// Far in the future, if only a read at a chosen snapshot has shown it.
fn heard(order: &Order, at: Timestamp) -> Time {
    order.first_heard(at).map_or(Time::from_secs(u32::MAX.into()), |it| it.at)
}
