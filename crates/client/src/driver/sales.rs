//! The driver before a model of three decision groups, which name their real windows. Only what a buyer hears counts.
//!
//! As in a real cluster, batches grow with the calls that are out, so a group serves most when its window is full.
//! The figures are a tenth of those measured on separate machines. `journal/serving-a-backlog.md` has the fit.

use std::collections::VecDeque;
use std::{iter, ops::Range, task::Waker};

use ledgerline_model::NodeId;
use ledgerline_proto::Encoded;
use ledgerline_protocol::{ClientWindow, ClientWindows, Moment};
use tokio::sync::oneshot;

use super::*;
use crate::routes::tests::{guide, topology};
use crate::{call::Ending, link::FarEnd};

/// Buyers in a millisecond.
const PEAK: usize = 8;
/// A call counts as so many in the windows, so that their least size is as small a part as in eleven groups.
const SCALE: usize = 3;
/// What a call takes with no other beside it.
const BARE_MS: u64 = 73;
/// A leader turns away a call that it has been unable to begin for this long.
const SHED_MS: u64 = 1_000;
const FAULT_AT: u64 = 4_000;
/// Buyers leave before their calls' timeouts, and the client does not know when.
const PATIENCE_MS: u64 = 10_000;
const TIMEOUT_MS: u64 = 11_000;

struct Scene {
    /// Of the peak, what each group serves when a call takes 250 ms.
    capacities: [f64; 3],
    /// It begins at [`FAULT_AT`].
    fault_ms: u64,
    fault: Fault,
}

#[derive(Clone, Copy)]
struct Buyer {
    came: u64,
    needs_the_shard: bool,
    /// As after a read, or an abort that is worth another try. That call has only the time that is left.
    calls_again: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// Nothing is served. Calls are turned away, after [`SHED_MS`].
    Cut,
    /// Three times the peak.
    Surge,
    /// Every fifth buyer's call is turned away, after [`SHED_MS`].
    ShardAway,
}

#[derive(Default)]
struct Leader {
    windows: ClientWindows,
    stream: ClientWindow,
    /// Each with the time when it came, or when it will be done.
    held: VecDeque<(u64, u64)>,
    begun: VecDeque<(f64, u64)>,
}

#[derive(Default)]
struct Seen {
    /// When each buyer came, and how long it took to hear, if that was in time.
    buyers: Vec<(u64, Option<u64>)>,
    /// The commits that were carried out, whether or not anybody heard of them.
    commits: usize,
    heard: usize,
    /// The most calls that were in the cluster at once.
    most_out: usize,
}

impl Scene {
    /// The capacity is so many times the peak, and is shared unevenly.
    fn new(capacity: f64, fault: Fault, fault_ms: u64) -> Self {
        let capacities = [0.25, 0.35, 0.4].map(|part| part * capacity);
        Self { capacities, fault_ms, fault }
    }

    fn end(&self) -> u64 {
        FAULT_AT + self.fault_ms
    }

    /// Buyers come for 20 s after the fault, and all are seen to the end.
    fn run(&self) -> Seen {
        let mut file = topology().file().clone();
        let names = Vec::from_iter(file.nodes.iter().map(|it| it.name.clone()));
        let group = |first: usize| (0..3).map(|seat| names[(first + seat) % 4].clone()).collect();
        file.decision_groups = (0..3).map(group).collect();
        let (topology, guide) = (Arc::new(Topology::new(file).unwrap()), guide());
        let mut driver = Driver::new(topology, &Credentials::default(), guide.clone());
        driver.routes.set_view(3, [3, 0, 1, 2].map(|node| Some(NodeId(node))).into());
        let mut ends = Vec::from_iter(driver.links.iter_mut().map(Link::play));
        let mut leaders = Vec::from_iter(ends.iter().map(|_| Leader::default()));
        let (mut seen, mut waiting, mut returning) = (Seen::default(), Vec::new(), Vec::new());
        for ms in 0.. {
            driver.steer();
            let first = seen.buyers.len() + waiting.len() + returning.len();
            let new = (first..first + self.buyers_at(ms)).map(|number| Buyer {
                came: ms,
                needs_the_shard: number.is_multiple_of(5),
                calls_again: number % 50 == 1,
            });
            for buyer in new.chain(returning.drain(..)) {
                let request = Encoded::Commit(vec![0; usize::from(buyer.needs_the_shard)].into());
                let ((caller, heard), made) = (oneshot::channel(), driver.now);
                let (route, ending) = (Route::Leader(guide.borrow().next), Ending::default());
                let deadline = made + Duration::from_millis(buyer.came + TIMEOUT_MS - ms);
                driver.start(Call { request, route, made, deadline, caller, ending });
                waiting.push((buyer, heard));
            }
            for (at, (leader, end)) in leaders.iter_mut().zip(&mut ends).enumerate() {
                seen.commits += leader.millisecond(self, at % 3, end, ms);
            }
            seen.most_out = seen.most_out.max(leaders.iter().map(Leader::unanswered).sum());
            driver.take_replies(&mut Context::from_waker(Waker::noop()));
            if driver.now >= driver.next_sweep {
                driver.sweep();
            }
            driver.send_backlogs();
            driver.now += Duration::from_millis(1);
            if ms % 20 == 0 {
                waiting.retain_mut(|(buyer, heard)| {
                    let (heard, wait) = (heard.try_recv().map(|it| it.response), ms - buyer.came);
                    let is_served = matches!(heard, Ok(Some(Response::Outcome(_))));
                    seen.heard += usize::from(is_served);
                    let is_over = heard.is_ok() || wait >= PATIENCE_MS;
                    if is_served && buyer.calls_again {
                        returning.push(Buyer { calls_again: false, ..*buyer });
                    } else if is_over {
                        seen.buyers.push((buyer.came, is_served.then_some(wait)));
                    }
                    !is_over
                });
            }
            if ms > self.end() && waiting.is_empty() && returning.is_empty() {
                break;
            }
        }
        seen
    }

    fn buyers_at(&self, ms: u64) -> usize {
        match ms {
            ..2_000 => 1 + PEAK * ms as usize / 2_000,
            _ if self.fault_at(ms) == Some(Fault::Surge) => 3 * PEAK,
            _ => PEAK * usize::from(ms < self.end() + 20_000),
        }
    }

    fn fault_at(&self, ms: u64) -> Option<Fault> {
        (FAULT_AT..self.end()).contains(&ms).then_some(self.fault)
    }
}

impl Leader {
    fn unanswered(&self) -> usize {
        self.held.len() + self.begun.len()
    }

    /// Returns how many commits it has carried out.
    fn millisecond(&mut self, scene: &Scene, group: usize, end: &mut FarEnd, ms: u64) -> usize {
        let (fault, mut replies) = (scene.fault_at(ms), Vec::new());
        let is_stopped = fault == Some(Fault::Cut);
        let mut beginning = Vec::new();
        while let Some((_, tag)) = self.held.pop_front_if(|_| fault.is_none()) {
            beginning.push(tag);
        }
        for call in iter::from_fn(|| end.0.try_recv().ok()) {
            let needs_the_shard =
                matches!(call.request, Some(Encoded::Commit(it)) if !it.is_empty());
            if call.tag == PROBE_TAG {
                replies.push((call.tag, Response::Outcome(Default::default())));
            } else if is_stopped || needs_the_shard && fault == Some(Fault::ShardAway) {
                self.held.push_back((ms, call.tag));
            } else {
                beginning.push(call.tag);
            }
        }
        let is_shed = |it: &mut (u64, u64)| it.0 + SHED_MS <= ms;
        replies.extend(iter::from_fn(|| Some((self.held.pop_front_if(is_shed)?.1, OVERLOADED))));

        let call_ms = (250 - BARE_MS) as f64 / 250.0 / (scene.capacities[group] * PEAK as f64);
        for tag in beginning {
            let done = (ms + BARE_MS) as f64 + self.begun.len() as f64 * call_ms;
            let after_the_last = self.begun.back().map_or(0.0, |it| it.0 + call_ms);
            self.begun.push_back((done.max(after_the_last), tag));
        }
        let before = self.begun.len();
        while let Some((_, tag)) = self.begun.pop_front_if(|it| !is_stopped && it.0 <= ms as f64) {
            replies.push((tag, Response::Outcome(Default::default())));
        }
        let (served, unanswered) = (before - self.begun.len(), self.unanswered());
        let (stream, now) = (&mut self.stream, Moment(1_000 * ms));
        let window = self.windows.update(stream, unanswered * SCALE, served * SCALE, now) / SCALE;
        let replies = replies.into_iter().map(|(tag, it)| pb::Reply { tag, response: Some(it) });
        end.1.send(pb::Replies { replies: replies.collect(), window: window as u32 }).unwrap();
        served
    }
}

impl Seen {
    fn waits(&self, came: Range<u64>) -> impl Iterator<Item = Option<u64>> {
        self.buyers.iter().filter(move |it| came.contains(&it.0)).map(|it| it.1)
    }

    fn gave_up(&self, since: u64) -> usize {
        self.waits(since..u64::MAX).filter(Option::is_none).count()
    }

    /// In the worst second of arrivals, the wait of the slowest 5%. One buyer in fifty makes two calls.
    fn p95(&self, came: Range<u64>) -> u64 {
        let of_second = |from| {
            let waits = self.waits(from..from + 1_000).map(|it| it.unwrap_or(u64::MAX));
            let mut waits = Vec::from_iter(waits);
            waits.sort_unstable();
            waits[waits.len() * 95 / 100]
        };
        came.step_by(1_000).map(of_second).max().unwrap()
    }

    fn sold(&self, heard: Range<u64>) -> usize {
        self.buyers
            .iter()
            .filter(|(came, wait)| wait.is_some_and(|it| heard.contains(&(came + it))))
            .count()
    }

    /// The commits whose buyers had left before they could hear.
    fn wasted(&self) -> usize {
        self.commits - self.heard
    }
}

#[test]
fn nobody_gives_up_after_a_stoppage_and_five_seconds_later_calls_wait_only_in_the_cluster() {
    for capacity in [1.5, 2.0] {
        let scene = Scene::new(capacity, Fault::Cut, 5_500);
        let seen = scene.run();
        assert_eq!(seen.gave_up(0), 0, "at {capacity}");
        let wait = seen.p95(scene.end() + 5_000..scene.end() + 20_000);
        assert!(wait <= 300, "{wait} ms at {capacity}");
    }
}

#[test]
fn a_stoppage_puts_no_more_calls_in_the_cluster_than_full_speed_does() {
    let [stopped, busy] =
        [Fault::Cut, Fault::Surge].map(|it| Scene::new(1.5, it, 5_500).run().most_out);
    assert!(10 * stopped <= 11 * busy, "{stopped} and {busy}");
}

/// As after a power cut, whose nodes are started 4 s before they serve.
#[test]
fn after_an_outage_that_outlasts_some_buyers_none_of_its_last_ones_gives_up() {
    let scene = Scene::new(1.75, Fault::Cut, 10_000);
    assert_eq!(scene.run().gave_up(scene.end() - 4_000), 0);
}

#[test]
fn in_and_after_a_long_overload_the_capacity_goes_to_buyers_who_are_still_there() {
    let scene = Scene::new(1.5, Fault::Surge, 20_000);
    let (seen, capacity) = (scene.run(), 1_500 * PEAK);
    for from in (FAULT_AT + 1_000..scene.end() + 5_000).step_by(1_000) {
        let sold = seen.sold(from..from + 1_000);
        assert!(10 * sold >= 9 * capacity, "{sold} in the second from {from} ms");
    }
    assert!(100 * seen.wasted() < seen.commits, "{} of {}", seen.wasted(), seen.commits);
    assert_eq!(seen.gave_up(scene.end()), 0);
}

#[test]
fn while_a_shard_is_away_most_of_those_who_do_not_need_it_are_served() {
    let scene = Scene::new(2.0, Fault::ShardAway, 10_000);
    let (sold, could) = (scene.run().sold(FAULT_AT..scene.end()), 10_000 * PEAK * 4 / 5);
    assert!(10 * sold >= 9 * could, "{sold} of {could}");
}
