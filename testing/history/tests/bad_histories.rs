//! For each promise, a history that breaks it and the checker that must say so.

use ledgerline_client::{Kv, Ledger};
use ledgerline_history::{Ask, History, Script, Terms, Time, check};
use ledgerline_model::{
    Answer, Basis, Invalid, Op, Outcome, Page, Read, ReadRequest, ReadResponse, Reason, Rejection,
    Timestamp, Transaction, TxnId, Versioned, kv, limits,
};
use ledgerline_protocol::{Response, Unavailable};

const TAKEN: Outcome = Outcome::Aborted { reason: Reason::ConditionFailed, op: Some(0) };

fn committed(at: u64) -> Outcome {
    Outcome::Committed(Timestamp(at))
}

/// Takes the seat, pays 10 and counts the sale.
fn checkout(seat: &str) -> Transaction {
    Transaction::new(vec![
        Kv::new("seats").put("A", seat, "sold").if_absent().into(),
        Ledger::new("payments").transfer("buyer", "gala", 10).into(),
        Kv::new("seats").add("A", "count", 1).into(),
    ])
}

fn value(key: &str, value: impl Into<kv::Value>, version: u64) -> (Read, Answer) {
    let found = Versioned { value: value.into(), version: Timestamp(version) };
    (Kv::new("seats").get("A", key), Answer::Value(Some(found)))
}

fn takings(amount: i64) -> (Read, Answer) {
    (Ledger::new("payments").balance("gala"), Answer::Balance(Some(amount)))
}

/// The story begins once a buyer with 25 has bought seat 1, at timestamp 2, under the id given.
fn told(story: impl FnOnce(&mut Script, TxnId)) -> History {
    let (mut script, payments) = (Script::default(), Ledger::new("payments"));
    let opening: Vec<Op> = vec![
        payments.open("mint").overdraft().into(),
        payments.open("buyer").into(),
        payments.open("gala").into(),
        payments.transfer("mint", "buyer", 25).into(),
    ];
    script.send(Transaction::new(opening), committed(1));
    let sale = checkout("1");
    let id = sale.id;
    script.send(sale, committed(2));
    story(&mut script, id);
    script.history
}

/// The promise that the story breaks.
fn broken_by(story: impl FnOnce(&mut Script, TxnId)) -> Option<String> {
    check::history(&Terms::default(), &told(story)).err().map(|error| error.to_string())
}

/// The same of a run that was cut short.
fn broken_by_unfinished(story: impl FnOnce(&mut Script, TxnId)) -> Option<String> {
    check::unfinished(&Terms::default(), &told(story)).err().map(|error| error.to_string())
}

fn leave_open(script: &mut Script, seat: &str) {
    let ask = script.history.add(checkout(seat));
    script.call(ask, Response::Unavailable(Unavailable::TimedOut));
}

#[track_caller]
fn assert_breaks(promise: &str, story: impl FnOnce(&mut Script, TxnId)) {
    assert_eq!(broken_by(story).as_deref(), Some(promise));
}

#[test]
fn a_true_history_passes() {
    let broken = broken_by(|script, sale| {
        script.send(checkout("1"), TAKEN);
        script.call(Ask::Resolve(sale), Response::Decided(committed(2)));
        script.read(2, [value("1", "sold", 2), value("count", 1, 2), takings(10)]);
    });
    assert_eq!(broken, None);
}

#[test]
fn an_id_with_two_outcomes() {
    assert_breaks("one outcome for each id", |script, sale| {
        let cancelled = Outcome::Aborted { reason: Reason::Cancelled, op: None };
        script.call(Ask::Resolve(sale), Response::Decided(cancelled));
    });
}

#[test]
fn an_outcome_forgotten() {
    assert_breaks("one outcome for each id", |script, sale| {
        script.call(Ask::Lookup(sale), Response::Undecided);
    });
}

#[test]
fn a_read_from_before_an_acknowledged_commit() {
    assert_breaks("real-time order", |script, _| script.read(1, [takings(0)]));
}

#[test]
fn a_commit_placed_before_an_earlier_read() {
    assert_breaks("real-time order", |script, _| {
        script.read(5, []);
        script.send(checkout("2"), committed(4));
    });
}

#[test]
fn a_seat_sold_twice() {
    assert_breaks("serializable commits", |script, _| script.send(checkout("1"), committed(3)));
}

#[test]
fn an_overdraft() {
    assert_breaks("serializable commits", |script, _| {
        script.send(checkout("2"), committed(3));
        script.send(checkout("3"), committed(4));
    });
}

#[test]
fn a_seat_seen_without_its_payment() {
    assert_breaks("exact reads", |script, _| script.read(2, [value("1", "sold", 2), takings(0)]));
}

#[test]
fn a_counter_that_misses_an_unknown_which_turned_out_committed() {
    assert_breaks("exact reads", |script, _| {
        let sale = checkout("2");
        let (id, ask) = (sale.id, script.history.add(sale));
        script.call(ask, Response::Unavailable(Unavailable::TimedOut));
        script.call(Ask::Resolve(id), Response::Decided(committed(3)));
        script.read(3, [value("count", 1, 3)]);
    });
}

#[test]
fn an_abort_that_left_its_payment_behind() {
    assert_breaks("exact reads", |script, _| {
        script.send(checkout("1"), TAKEN);
        script.read(2, [takings(20)]);
    });
}

#[test]
fn a_page_that_ends_early_unless_it_is_full_and_says_where_to_go_on() {
    let broken_by_page = |count: usize, next: Option<&str>| {
        broken_by(|script, _| {
            let (seats, text) =
                (Kv::new("seats"), "x".repeat(limits::Limits::DEFAULT.page_bytes / 4));
            let keys = ["a", "b", "c", "d", "e"];
            let puts = keys.map(|key| seats.put("B", key, &text).into());
            script.send(Transaction::new(puts.into()), committed(3));
            let (value, version) = (kv::Value::from(text), Timestamp(3));
            let items = keys.map(|key| kv::Item { key: key.into(), value: value.clone(), version });
            let page = Page { items: items[..count].into(), next: next.map(Into::into) };
            script.read(3, [(seats.scan("B").into(), Answer::Values(page))]);
        })
    };
    assert_eq!(broken_by_page(4, Some("d")), None);
    for (count, next) in [(3, Some("c")), (4, None), (4, Some("e"))] {
        assert_eq!(broken_by_page(count, next).as_deref(), Some("exact reads"));
    }
}

#[test]
fn a_free_seat_called_taken() {
    assert_breaks("true refusals", |script, _| script.send(checkout("2"), TAKEN));
}

#[test]
fn a_buyer_with_money_called_short() {
    assert_breaks("true refusals", |script, _| {
        let short = Outcome::Aborted { reason: Reason::InsufficientFunds, op: Some(1) };
        script.send(checkout("2"), short);
    });
}

#[test]
fn a_false_conflict_at_the_timestamp_of_a_commit() {
    assert_breaks("true refusals", |script, _| {
        let basis = Basis::new(Timestamp(2), vec![takings(10).0]);
        let conflict = Outcome::Aborted { reason: Reason::Conflict, op: None };
        script.send(Transaction { basis: Some(basis), ..checkout("2") }, conflict);
    });
}

#[test]
fn an_operation_blamed_though_the_reads_were_stale() {
    assert_breaks("true refusals", |script, _| {
        let basis = Basis::new(Timestamp(1), vec![takings(0).0]);
        script.send(Transaction { basis: Some(basis), ..checkout("1") }, TAKEN);
    });
}

#[test]
fn a_conflict_though_a_read_had_changed_back() {
    assert_breaks("true refusals", |script, _| {
        script.send(checkout("2"), committed(3));
        let refund = Ledger::new("payments").transfer("gala", "buyer", 10);
        script.send(Transaction::new(vec![refund.into()]), committed(4));
        let basis = Basis::new(Timestamp(2), vec![takings(10).0]);
        let conflict = Outcome::Aborted { reason: Reason::Conflict, op: None };
        script.send(Transaction { basis: Some(basis), ..checkout("3") }, conflict);
    });
}

#[test]
fn an_operation_that_failed_only_once_the_reads_were_stale() {
    assert_breaks("true refusals", |script, _| {
        let basis = Some(Basis::new(Timestamp(2), vec![takings(10).0]));
        let ask = script.history.add(Transaction { basis, ..checkout("2") });
        let call = script.history.sent(ask, None, Time::ZERO);
        script.send(checkout("2"), committed(3));
        script.history.answered(call, Response::Decided(TAKEN), Time::ZERO);
    });
}

#[test]
fn a_read_that_misses_a_sale_which_a_refusal_had_seen() {
    assert_breaks("true refusals", |script, _| {
        let ask = script.history.add(checkout("2"));
        let sale = script.history.sent(ask, None, Time::ZERO);
        script.send(checkout("2"), TAKEN);
        script.read(2, [takings(10)]);
        script.history.answered(sale, Response::Decided(committed(3)), Time::ZERO);
    });
}

#[test]
fn a_free_seat_called_taken_by_a_stale_transaction_that_puts_conditions_first() {
    assert_breaks("true refusals", |script, _| {
        let basis = Basis::new(Timestamp(1), vec![takings(0).0]);
        let basis = Some(Basis { conditions_first: true, ..basis });
        script.send(Transaction { basis, ..checkout("2") }, TAKEN);
    });
}

#[test]
fn a_fresh_snapshot_called_expired() {
    assert_breaks("just rejections", |script, _| {
        script.read(2, []);
        let again = ReadRequest { snapshot: Some(Timestamp(2)), reads: Vec::new() };
        script.call(Ask::Read(again), Response::Rejected(Rejection::SnapshotExpired));
    });
}

#[test]
fn a_page_with_a_cursor_though_nothing_follows() {
    assert_breaks("exact reads", |script, _| {
        let page = Page { items: Vec::new(), next: Some("z".into()) };
        script.read(2, [(Kv::new("seats").scan("B").into(), Answer::Values(page))]);
    });
}

/// Reads the takings as they were at timestamp 2, perhaps after a second sale.
fn broken_by_rereading(sells_again: bool, stale: bool) -> Option<String> {
    broken_by(|script, _| {
        if sells_again {
            script.send(checkout("2"), committed(3));
        }
        let ((read, answer), snapshot) = (takings(10), Timestamp(2));
        let request = ReadRequest { snapshot: Some(snapshot), reads: vec![read] };
        let response = ReadResponse::new(snapshot, vec![answer], stale);
        script.call(Ask::Read(request), Response::Read(response));
    })
}

#[test]
fn a_read_that_is_wrong_about_being_stale_either_way() {
    for has_changed in [false, true] {
        assert_eq!(broken_by_rereading(has_changed, has_changed), None);
        assert_eq!(broken_by_rereading(has_changed, !has_changed).as_deref(), Some("exact reads"));
    }
}

#[test]
fn a_small_transaction_called_too_large() {
    assert_breaks("true refusals", |script, _| {
        script.send(checkout("2"), Outcome::Aborted { reason: Reason::TooLarge, op: None });
    });
}

#[test]
fn a_small_read_called_too_large() {
    assert_breaks("just rejections", |script, _| {
        let request = ReadRequest { snapshot: None, reads: vec![takings(10).0] };
        let invalid = Invalid::too_large("reads", 1, "bytes");
        script.call(Ask::Read(request), Response::Rejected(invalid.into()));
    });
}

#[test]
fn a_commit_of_a_name_that_is_too_long() {
    assert_breaks("serializable commits", |script, _| {
        script.send(checkout(&"x".repeat(limits::NAME_BYTES + 1)), committed(3));
    });
}

#[test]
fn an_unfinished_run_may_show_a_commit_that_nobody_heard_of() {
    let broken = broken_by_unfinished(|script, _| {
        leave_open(script, "2");
        script.read(3, [value("count", 2, 3), takings(20)]);
    });
    assert_eq!(broken, None);
}

#[test]
fn an_unfinished_run_whose_last_two_answers_agree_on_the_wrong_outcome() {
    let broken = broken_by_unfinished(|script, sale| {
        leave_open(script, "2");
        let cancelled = Outcome::Aborted { reason: Reason::Cancelled, op: None };
        script.call(Ask::Resolve(sale), Response::Decided(cancelled));
        script.call(Ask::Resolve(sale), Response::Decided(cancelled));
    });
    assert_eq!(broken.as_deref(), Some("one outcome for each id"));
}

#[test]
fn an_unfinished_run_that_sold_a_seat_twice() {
    let broken = broken_by_unfinished(|script, _| {
        script.send(checkout("1"), committed(3));
        leave_open(script, "2");
    });
    assert_eq!(broken.as_deref(), Some("serializable commits"));
}

#[test]
fn an_unfinished_run_that_lost_a_payment() {
    let broken = broken_by_unfinished(|script, _| {
        leave_open(script, "2");
        script.read(2, [takings(0)]);
    });
    assert_eq!(broken.as_deref(), Some("exact reads"));
}
