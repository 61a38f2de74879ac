//! Histories with wrong dates and early timers, and the clocks that do and do not excuse them.

use std::time::Duration;

use ledgerline_client::{Kv, Ledger};
use ledgerline_history::{Ask, History, Terms, Time, check};
use ledgerline_model::{
    Answer, Date, NodeId, Op, Outcome, Page, Read, ReadRequest, ReadResponse, Timestamp,
    Transaction, TxnId, kv, ledger::Entry,
};
use ledgerline_protocol::Response;

/// Each is a node, a second, and by how many seconds its clock is wrong from then on.
type Errors<'a> = &'a [(u16, u64, i64)];

/// Three coordinators, and a commit in second 100, at timestamp 1.
fn begin(errors: Errors, id: TxnId, ops: Vec<Op>) -> History {
    let mut history = History::default();
    history.clocks.voters.insert(Vec::from([0, 1, 2].map(NodeId)));
    for &(node, second, error_s) in errors {
        history.clocks.note(NodeId(node), Time::from_secs(second), error_s * 1_000);
    }
    let ask = history.add(Transaction { id, ops, basis: None });
    call(&mut history, 100, ask, Response::Decided(Outcome::Committed(Timestamp(1))));
    history
}

fn call(history: &mut History, second: u64, ask: Ask, response: Response) {
    let call = history.sent(ask, None, Time::from_secs(second));
    history.answered(call, response, Time::from_secs(second));
}

/// In second 110.
fn read(history: &mut History, read: Read, answer: Answer) {
    let ask = Ask::Read(ReadRequest { snapshot: None, reads: vec![read] });
    let response = ReadResponse::new(Timestamp(9), vec![answer], false);
    call(history, 110, ask, Response::Read(response));
}

/// The promise that is broken if the commit's entry is read with each of these seconds.
fn dated(errors: Errors, seconds: &[u64], app: Option<&str>) -> Option<String> {
    let (payments, transaction) = (Ledger::new("payments"), TxnId::from_parts(100_000, 1));
    let ops = vec![
        payments.open("ann").overdraft().into(),
        payments.open("gala").into(),
        payments.transfer("ann", "gala", 10).into(),
    ];
    let mut history = begin(errors, transaction, ops);
    for second in seconds {
        let (time, app) = (Some(Date(second * 1_000)), app.map(Into::into));
        let (timestamp, counterparty) = (Timestamp(1), "ann".into());
        let entry =
            Entry { transaction, timestamp, amount: 10, counterparty, memo: None, time, app };
        let page = Page { items: vec![entry], next: None };
        read(&mut history, payments.entries("gala").into(), Answer::Entries(page));
    }
    check::history(&Terms::default(), &history).err().map(|error| error.to_string())
}

/// Whether a timer of so many seconds, under an id of second 50, may have fired by second 110.
fn may_have_fired(errors: Errors, after_s: u64) -> bool {
    let seats = Kv::new("seats");
    let receipt = vec![seats.put("firings-0", "cart", "").into()];
    let set = seats.set_timer("ann", "cart", Duration::from_secs(after_s), receipt);
    let mut history = begin(errors, TxnId::from_parts(50_000, 1), vec![set]);
    let item = kv::Item { key: "cart".into(), value: "".into(), version: Timestamp(2) };
    let page = Page { items: vec![item], next: None };
    read(&mut history, seats.scan("firings-0").into(), Answer::Values(page));
    check::history(&Terms::default(), &history).unwrap();
    check::firings::check_none_is_early(&Terms::default(), &history).is_ok()
}

#[test]
fn a_date_lies_between_the_call_and_the_answer_and_never_changes() {
    assert_eq!([98, 100].map(|second| dated(&[], &[second], None)), [None, None]);
    for seconds in [&[96][..], &[101], &[99, 100]] {
        assert_eq!(dated(&[], seconds, None).as_deref(), Some("true dates"));
    }
}

#[test]
fn only_a_majority_of_wrong_clocks_excuses_a_date() {
    assert_eq!(dated(&[(0, 0, -60)], &[40], None).as_deref(), Some("true dates"));
    assert_eq!(dated(&[(0, 0, -60), (1, 0, -60)], &[40], None), None);
}

#[test]
fn an_entry_names_no_application_that_did_not_send_it() {
    assert_eq!(dated(&[], &[100], Some("shop")).as_deref(), Some("exact reads"));
}

#[test]
fn a_timer_counts_from_its_call() {
    assert!(may_have_fired(&[], 10) && !may_have_fired(&[], 11));
}

#[test]
fn only_a_majority_that_was_far_enough_ahead_at_the_time_excuses_a_timer() {
    assert!(may_have_fired(&[(0, 0, 60), (1, 105, 60)], 70));
    assert!(!may_have_fired(&[(0, 0, 60), (1, 105, 59)], 70));
    assert!(!may_have_fired(&[(0, 0, 60), (0, 101, 0), (1, 105, 60)], 70));
    assert!(!may_have_fired(&[(0, 0, 60), (1, 111, 60)], 70));
}

#[test]
fn a_majority_that_was_put_right_before_it_showed_the_deadline_excuses_none() {
    let spell = [(0, 101, 60), (1, 101, 60), (0, 102, 0), (1, 102, 0)];
    assert!(may_have_fired(&spell, 61) && !may_have_fired(&spell, 70));
}

#[test]
fn half_of_the_clocks_neither_excuse_a_wrong_date_nor_forbid_the_true_one() {
    for error_ms in [60_000, -60_000] {
        let (mut clocks, always) = (History::default().clocks, Time::ZERO..=Time::from_secs(9));
        clocks.voters.insert(Vec::from([0, 1, 2, 3].map(NodeId)));
        (0..2).for_each(|node| clocks.note(NodeId(node), Time::ZERO, error_ms));
        assert_eq!([clocks.ahead_ms(always.clone()), clocks.behind_ms(always)], [0, 0]);
    }
}
