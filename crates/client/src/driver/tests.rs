use std::{collections::VecDeque, task::Waker};

use ledgerline_model::{GroupId, NodeId, limits::WINDOW_STUCK};
use ledgerline_proto::Encoded;
use ledgerline_protocol::{ClientWindow, ClientWindows, Moment};
use tokio::sync::oneshot;

use super::*;
use crate::flights::SLOW;
use crate::routes::tests::{guide, topology};
use crate::{backlog::Out, call::Ending};

const TIMEOUT: Duration = Duration::from_secs(5);
const COMMIT: Encoded = Encoded::Commit(bytes::Bytes::new());

/// Its streams are never polled, so nothing connects and the test plays the coordinators.
fn driver_with(calls: usize) -> (Driver, Vec<oneshot::Receiver<Ending>>) {
    let mut driver = Driver::new(topology(), &Credentials::default(), guide());
    driver.sweep();
    let endings = (0..calls).map(|_| start(&mut driver, COMMIT)).collect();
    (driver, endings)
}

fn window() -> usize {
    driver_with(0).0.links[0].window()
}

fn start(driver: &mut Driver, request: Encoded) -> oneshot::Receiver<Ending> {
    start_with(driver, request, [driver.now, driver.now + TIMEOUT])
}

fn start_with(
    driver: &mut Driver,
    request: Encoded,
    [made, deadline]: [Instant; 2],
) -> oneshot::Receiver<Ending> {
    let ((caller, ending), route) = (oneshot::channel(), Route::Leader(GroupId(1)));
    driver.start(Call { request, route, made, deadline, caller, ending: Ending::default() });
    ending
}

fn reply_to_all(driver: &mut Driver, response: &Response) {
    for (link, tag) in Vec::from_iter(driver.flights.iter().map(|it| (it.link, it.tag))) {
        driver.take_reply(link, pb::Reply { tag, response: Some(response.clone()) });
    }
    driver.send_backlogs();
}

fn wait(driver: &mut Driver, time: Duration) {
    driver.now += time;
    driver.sweep();
    driver.send_backlogs();
}

/// A client at this distance from an idle coordinator, which names its real windows. The client
/// begins with a backlog, and makes 20 calls a millisecond. Returns how many are held back in
/// each millisecond.
fn held_back_at(round_trip_ms: u64, backlog: usize, millis: u64) -> Vec<usize> {
    let mut driver = Driver::new(topology(), &Credentials::default(), guide());
    let mut ends = Vec::from_iter(driver.links.iter_mut().map(Link::play));
    let (mut windows, mut stream) = (ClientWindows::default(), ClientWindow::default());
    let (mut on_the_way, mut callers) = (VecDeque::new(), Vec::new());
    let mut millisecond = |ms: u64| {
        driver.now += Duration::from_millis(1);
        let count = if ms == 0 { backlog } else { 20 };
        callers.extend((0..count).map(|_| start(&mut driver, COMMIT)));
        for (link, (calls, _)) in ends.iter_mut().enumerate() {
            let tags = Vec::from_iter(std::iter::from_fn(|| Some(calls.try_recv().ok()?.tag)));
            let served = tags.iter().filter(|&&tag| tag != 0).count();
            let window = windows.update(&mut stream, 0, served, Moment(1_000 * ms)) as u32;
            let response = Some(Response::Outcome(Default::default()));
            let replies = tags.iter().map(|&tag| pb::Reply { tag, response: response.clone() });
            let replies = pb::Replies { replies: replies.collect(), window };
            on_the_way.extend((!tags.is_empty()).then_some((ms, link, replies)));
        }
        while let Some((_, link, replies)) =
            on_the_way.pop_front_if(|(sent, ..)| *sent + round_trip_ms <= ms)
        {
            ends[link].1.send(replies).unwrap();
        }
        driver.take_replies(&mut Context::from_waker(Waker::noop()));
        if driver.now >= driver.next_sweep {
            driver.sweep();
        }
        driver.send_backlogs();
        driver.outstanding.leaders[GroupId(1)] - driver.flights.iter().len()
    };
    (0..millis).map(&mut millisecond).collect()
}

#[test]
fn a_round_trip_of_360_ms_holds_no_calls_back_once_the_window_has_grown() {
    // None has run out of time by then, so those that met the first window have been sent too.
    assert_eq!(held_back_at(360, 0, 6_000)[4_000..].iter().max(), Some(&0));
}

#[test]
fn a_distant_client_clears_its_backlog_while_new_calls_keep_coming() {
    assert_eq!(held_back_at(220, 20_000, 4_000).last(), Some(&0));
}

#[test]
fn the_distance_is_not_shortened_by_an_idle_moment_or_a_late_answer() {
    let mut driver = Driver::new(topology(), &Credentials::default(), guide());
    let (_calls, replies) = driver.links[0].play();
    let answer = |driver: &mut Driver| {
        let reply = pb::Reply { tag: 0, response: Some(Response::Outcome(Default::default())) };
        replies.send(pb::Replies { replies: vec![reply], window: 1 }).unwrap();
        driver.take_replies(&mut Context::from_waker(Waker::noop()));
        driver.links[0].distance()
    };
    // The last call ends just after a probe has left, so there are no sweeps until its answer.
    driver.sweep();
    driver.now += 11 * SWEEP;
    assert_eq!(answer(&mut driver), 11);

    // The next is answered so late that another has just been sent in its place.
    (0..59).for_each(|_| wait(&mut driver, SWEEP));
    let other = pb::Reply { tag: 1, response: Some(Response::Outcome(Default::default())) };
    replies.send(pb::Replies { replies: vec![other], window: 1 }).unwrap();
    driver.take_replies(&mut Context::from_waker(Waker::noop()));
    (0..2).for_each(|_| wait(&mut driver, SWEEP));
    assert_eq!(answer(&mut driver), 11);
}

#[test]
fn calls_beyond_the_window_wait_for_answers_but_a_resolve_does_not() {
    let (mut driver, _endings) = driver_with(window() + 10);
    let _resolve = start(&mut driver, Encoded::Resolve("".into()));
    assert_eq!(driver.flights.iter().len(), window() + 1);
    reply_to_all(&mut driver, &Response::Outcome(Default::default()));
    assert_eq!(driver.flights.iter().len(), 10);
    reply_to_all(&mut driver, &Response::Outcome(Default::default()));
    assert_eq!((driver.bytes, driver.flights.in_window(0)), (0, Out::default()));
}

#[test]
fn calls_that_are_stuck_or_turned_away_keep_no_others_out() {
    let (mut driver, _endings) = driver_with(4 * window());
    wait(&mut driver, WINDOW_STUCK);
    assert_eq!(driver.flights.iter().len(), window() + 1, "all may be slow");
    let tag = driver.flights.iter().map(|it| it.tag).max().unwrap();
    driver.take_reply(0, pb::Reply { tag, response: Some(Response::Outcome(Default::default())) });
    wait(&mut driver, SWEEP);
    assert_eq!(driver.flights.iter().len(), 2 * window());
    reply_to_all(&mut driver, &OVERLOADED);
    assert!(driver.flights.iter().map(|it| it.call.ending.sends).eq(vec![1; window()]));
}

#[test]
fn a_commit_passes_stuck_calls_that_are_far_beyond_the_window() {
    let (mut driver, _) = driver_with(0);
    let question = |_| start(&mut driver, Encoded::Resolve("".into()));
    let _questions = Vec::from_iter((0..4 * window()).map(question));
    let _commit = start(&mut driver, COMMIT);
    wait(&mut driver, WINDOW_STUCK);
    assert!(driver.flights.iter().any(|it| !it.call.is_question()));
}

#[test]
fn a_crowd_that_is_turned_away_comes_back_in_turn_until_its_time_is_up() {
    let (mut driver, mut endings) = driver_with(4 * window());
    while driver.bytes > 0 {
        reply_to_all(&mut driver, &OVERLOADED);
        wait(&mut driver, SWEEP);
    }
    let endings = Vec::from_iter(endings.iter_mut().map(|it| it.try_recv().unwrap()));
    assert!(endings.iter().all(|it| it.response == Some(OVERLOADED) && it.sends > 1));
}

#[test]
fn a_resolve_that_is_turned_away_does_not_wait_for_a_crowd_of_commits() {
    let (mut driver, _endings) = driver_with(window());
    let _resolve = start(&mut driver, Encoded::Resolve("".into()));
    reply_to_all(&mut driver, &OVERLOADED);
    wait(&mut driver, SWEEP);
    assert!(driver.flights.iter().any(|it| it.call.is_question()));
}

#[test]
fn new_calls_go_first_once_callers_leave_the_backlog() {
    let (mut driver, mut endings) = driver_with(3 * window());
    driver.now += SLOW;
    let mut newest = start(&mut driver, COMMIT);
    drop(endings.remove(window()));
    (0..2).for_each(|_| reply_to_all(&mut driver, &Response::Outcome(Default::default())));
    assert!(newest.try_recv().is_ok());
}

#[test]
fn a_backlog_follows_its_group_to_a_new_leader() {
    let (mut driver, _endings) = driver_with(2 * window());
    driver.routes.set_view(1, vec![None, Some(NodeId(1))]);
    wait(&mut driver, SLOW);
    assert_eq!([0, 1].map(|link| driver.flights.in_window(link).all), [0, window()]);
    reply_to_all(&mut driver, &Response::Outcome(Default::default()));
    assert_eq!([0, 1].map(|link| driver.flights.in_window(link).all), [0, window()]);
}

#[test]
fn a_call_ends_at_its_deadline_and_a_late_reply_does_not_answer_the_next() {
    let (mut driver, mut endings) = driver_with(1);
    let tag = driver.flights.iter().next().unwrap().tag;
    wait(&mut driver, TIMEOUT);
    assert_eq!(endings[0].try_recv().unwrap().response, None);

    let mut next = start(&mut driver, COMMIT);
    let response = Some(Response::Outcome(Default::default()));
    driver.take_reply(0, pb::Reply { tag, response });
    assert!(driver.flights.iter().len() == 1 && next.try_recv().is_err());
}

/// It serves so many calls a millisecond, each no sooner than `call_ms`, and names its real windows.
struct Coordinator {
    capacity: usize,
    call_ms: u64,
    ends: Vec<(mpsc::Receiver<ledgerline_proto::Call>, mpsc::UnboundedSender<pb::Replies>)>,
    windows: ClientWindows,
    stream: ClientWindow,
    queue: VecDeque<(u64, u64)>,
    served: usize,
}

impl Coordinator {
    fn new(driver: &mut Driver, capacity: usize, call_ms: u64) -> Self {
        let ends = driver.links.iter_mut().map(Link::play).collect();
        let (windows, stream, queue) = Default::default();
        Self { capacity, call_ms, ends, windows, stream, queue, served: 0 }
    }

    fn millisecond(&mut self, driver: &mut Driver, ms: u64) {
        let &mut Self {
            capacity,
            call_ms,
            ref mut ends,
            ref mut windows,
            ref mut stream,
            ref mut queue,
            served: ref mut total,
        } = self;
        for (link, (calls, replies)) in ends.iter_mut().enumerate() {
            let tags = std::iter::from_fn(|| Some(calls.try_recv().ok()?.tag));
            let (mut answered, work): (Vec<_>, Vec<_>) = tags.partition(|&tag| tag == 0);
            queue.extend(work.into_iter().map(|tag| (ms + call_ms, tag)));
            let waiting = queue.len();
            let due = (0..capacity).map_while(|_| queue.pop_front_if(|it| link == 0 && it.0 <= ms));
            answered.extend(due.map(|(_, tag)| tag));
            let (served, now) = (waiting - queue.len(), Moment(1_000 * ms));
            *total += served;
            let window = windows.update(stream, queue.len(), served, now) as u32;
            let response = Some(Response::Outcome(Default::default()));
            let all = answered.into_iter().map(|tag| pb::Reply { tag, response: response.clone() });
            replies.send(pb::Replies { replies: all.collect(), window }).unwrap();
        }
        driver.take_replies(&mut Context::from_waker(Waker::noop()));
        if driver.now >= driver.next_sweep {
            driver.sweep();
        }
        driver.send_backlogs();
        driver.now += Duration::from_millis(1);
    }
}

/// One coordinator serves 27 calls a millisecond, and each takes `call_ms` when there is no queue. The client makes
/// 7 a millisecond, and after 2 s gets the crowd that an outage of 12 s would leave. Returns how long that takes
/// to clear, which is 4,200 ms at best, and the median wait of the new calls in its first 3 s.
fn clearing_at(call_ms: u64) -> (u64, u64) {
    const CROWD_AT: u64 = 2_000;
    let mut driver = Driver::new(topology(), &Credentials::default(), guide());
    let mut coordinator = Coordinator::new(&mut driver, 27, call_ms);
    let (mut crowd, mut new, mut waits) = (vec![], vec![], vec![]);
    for ms in 0.. {
        new.extend((0..7).map(|_| (ms, start(&mut driver, COMMIT))));
        for _ in 0..if ms == CROWD_AT { 84_000 } else { 0 } {
            let times = [driver.now - TIMEOUT, driver.now + 98 * TIMEOUT];
            crowd.push(start_with(&mut driver, COMMIT, times));
        }
        coordinator.millisecond(&mut driver, ms);
        let ended = new.extract_if(.., |(_, ending)| ending.try_recv().is_ok());
        let judged = ended.filter(|(made, _)| (CROWD_AT..CROWD_AT + 3_000).contains(made));
        waits.extend(judged.map(|(made, _)| ms - made));
        if crowd.last_mut().is_some_and(|last| last.try_recv().is_ok()) {
            waits.sort_unstable();
            return (ms - CROWD_AT, waits[waits.len() / 2]);
        }
    }
    unreachable!()
}

#[test]
fn a_crowd_clears_at_nearly_full_speed_without_filling_the_window_however_long_a_call_takes() {
    let results = [5, 30, 60, 90].map(|call_ms| (call_ms, clearing_at(call_ms)));
    let is_good = |&(call_ms, (took_ms, wait_ms))| took_ms < 4_700 && wait_ms < call_ms + 130;
    assert!(results.iter().all(is_good), "{results:?}");
}

/// A coordinator serves 15 calls a millisecond, and callers wait for 10 s. They come at 25 a millisecond
/// for 8 s, and then at this rate. Returns when each call was made and how long it took, unless it ran out of time.
fn surge_then(rate: usize) -> Vec<(u64, Option<u64>)> {
    let mut driver = Driver::new(topology(), &Credentials::default(), guide());
    let mut coordinator = Coordinator::new(&mut driver, 15, 10);
    let (mut waiting, mut ended) = (vec![], vec![]);
    for ms in 0..24_000 {
        for _ in 0..if ms < 8_000 { 25 } else { rate } {
            let times = [driver.now, driver.now + Duration::from_millis(10_750)];
            waiting.push((ms, start_with(&mut driver, COMMIT, times)));
        }
        coordinator.millisecond(&mut driver, ms);
        if ms % 100 == 0 {
            waiting.retain_mut(|(made, ending)| {
                let Ok(Ending { sends, .. }) = ending.try_recv() else { return true };
                ended.push((*made, (sends > 0).then_some(ms - *made)));
                false
            });
        }
    }
    ended
}

/// A coordinator serves 15 calls a millisecond, each in `call_ms` when there is no queue. Callers come at three times
/// that for 8 s, and then at this rate. Returns how many were served from 5 to 8 s after the surge, and the
/// longest wait of those who came then.
fn after_a_surge(rate: usize, call_ms: u64) -> (usize, u64) {
    const JUDGED: std::ops::Range<u64> = 14_000..17_000;
    let mut driver = Driver::new(topology(), &Credentials::default(), guide());
    let mut coordinator = Coordinator::new(&mut driver, 15, call_ms);
    let (mut others, mut judged, mut served, mut longest) = (vec![], vec![], 0, 0);
    for ms in 0..JUDGED.end + 1_000 {
        for _ in 0..if (1_000..9_000).contains(&ms) { 45 } else { rate } {
            let times = [driver.now, driver.now + Duration::from_millis(10_750)];
            let callers = if JUDGED.contains(&ms) { &mut judged } else { &mut others };
            callers.push((ms, start_with(&mut driver, COMMIT, times)));
        }
        let before = coordinator.served;
        coordinator.millisecond(&mut driver, ms);
        served += if JUDGED.contains(&ms) { coordinator.served - before } else { 0 };
        let ended = judged.extract_if(.., |(_, ending)| ending.try_recv().is_ok());
        longest = ended.map(|(made, _)| ms - made).fold(longest, u64::max);
    }
    (served, if judged.is_empty() { longest } else { u64::MAX })
}

#[test]
fn after_a_surge_its_crowd_takes_the_spare_capacity_and_fills_the_window_only_where_that_is_scarce()
{
    let cases = [(4, 20), (8, 20), (12, 20), (4, 80), (8, 80), (12, 80)];
    let results = cases.map(|(rate, call_ms)| (rate, call_ms, after_a_surge(rate, call_ms)));
    let is_good = |&(rate, _, (served, longest))| {
        served == 45_000 && longest <= if rate == 4 { 100 } else { 250 }
    };
    assert!(results.iter().all(is_good), "{results:?}");
}

// Known issue: surges-crowd-is-served-late
#[test]
#[should_panic(expected = "(8, 20, (45000, 250))")]
fn five_seconds_after_a_surge_its_crowd_takes_the_spare_capacity_and_makes_only_a_short_queue() {
    let cases = [(4, 20), (8, 20), (12, 20), (4, 80), (8, 80), (12, 80)];
    let results = cases.map(|(rate, call_ms)| (rate, call_ms, after_a_surge(rate, call_ms)));
    // With only a fifth to spare, the queue that a rescue leaves has yet to drain.
    let queue_ms = |rate| if rate < 12 { 35 } else { 100 };
    let is_good = |&(rate, call_ms, (served, longest))| {
        served == 45_000 && longest <= call_ms + queue_ms(rate)
    };
    assert!(results.iter().all(is_good), "{results:?}");
}

// Known issue: surges-crowd-is-served-late
#[test]
#[should_panic(expected = "right: 0")]
fn a_crowd_that_spare_capacity_would_serve_too_late_goes_first_but_only_just_after_its_surge() {
    let calls = surge_then(8);
    assert_eq!(calls.iter().filter(|(_, wait)| wait.is_none()).count(), 0);
    assert!(calls.iter().all(|&(made, wait)| made < 12_000 || wait < Some(300)));
}

#[test]
fn newcomers_go_first_if_the_crowd_has_time_or_cannot_be_saved() {
    for rate in [2, 14] {
        let later = surge_then(rate).into_iter().filter(|(made, _)| (8_000..11_000).contains(made));
        let prompt = later.filter(|(_, wait)| wait.is_some_and(|it| it < 600)).count();
        assert!(prompt > 2_400 * rate, "at {rate}, only {prompt} were served promptly");
    }
}

#[test]
fn reads_for_a_spare_keep_to_its_window_and_take_no_room_from_commits() {
    let (mut driver, _commits) = driver_with(1);
    let (made, route) = (driver.now, Route::Spare(NodeId(3)));
    let _reads = Vec::from_iter((0..window() + 5).map(|_| {
        let ((caller, ending), request) = (oneshot::channel(), Encoded::Read(Default::default()));
        let deadline = made + TIMEOUT;
        driver.start(Call { request, route, made, deadline, caller, ending: Ending::default() });
        ending
    }));
    let out = |driver: &Driver| [0, 3].map(|link| driver.flights.in_window(link).all);
    assert_eq!(out(&driver), [1, window()]);
    reply_to_all(&mut driver, &Response::Read(Default::default()));
    assert_eq!((out(&driver), driver.outstanding[route]), ([0, 5], 5));
}
