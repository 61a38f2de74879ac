//! One block of seats is more than its shard can serve. Buyers come through a client that keeps to its window.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{Outcome, ReadRequest, doc};
use ledgerline_protocol::timing::TIMELY;
use ledgerline_protocol::{ClientWindow, ClientWindows, Moment, RequestId, Response, Unavailable};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes};

use crate::{C2, SEATS, Script, conflicts::scan};

const SHARDS: usize = 4;
const SLOWDOWN: u64 = 32;
/// After so long a call no longer counts against its window.
const STUCK: Duration = ms(500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wish {
    HotBlock,
    /// Another block of the same shard.
    Neighbour,
    OtherShard,
}

struct Buyer {
    wish: Wish,
    came: Duration,
    ask: Ask,
}

#[derive(Debug, Default, Clone)]
struct Second {
    /// By [`Wish`], as are the buyers' longest waits.
    sold: [usize; 3],
    longest_ms: [u128; 3],
    longest_call: Duration,
    aborted: usize,
    congested: usize,
    otherwise_refused: usize,
}

/// As the Rust client does, it sends the newest call first, and a window of those that were turned away in 250 ms.
#[derive(Default)]
struct Client {
    windows: ClientWindows,
    stream: ClientWindow,
    window: usize,
    backlog: Vec<Buyer>,
    out: Vec<(RequestId, Duration, Buyer)>,
    turned_away: VecDeque<Buyer>,
}

impl Client {
    /// Once in each millisecond.
    fn send(&mut self, script: &mut Script, now: Duration) {
        let counted = self.out.iter().filter(|it| now - it.1 < STUCK).count();
        let mut repeats = (0..self.window / 250).map_while(|_| self.turned_away.pop_front());
        for _ in counted..self.window {
            let Some(buyer) = self.backlog.pop().or_else(|| repeats.next()) else { return };
            self.out.push((script.send(C2, buyer.ask.clone(), ms(5_000)), now, buyer));
        }
    }

    fn hear(&mut self, script: &Script, now: Duration, second: &mut Second) {
        let mut served = 0;
        for (call, sent, buyer) in self.out.extract_if(.., |it| script.response(it.0).is_some()) {
            second.longest_call = second.longest_call.max(now - sent);
            match script.response(call).expect("it has one") {
                Response::Decided(Outcome::Committed(_)) => {
                    served += 1;
                    second.sold[buyer.wish as usize] += 1;
                    let longest = &mut second.longest_ms[buyer.wish as usize];
                    *longest = (now - buyer.came).as_millis().max(*longest);
                }
                Response::Decided(_) => second.aborted += 1,
                Response::Unavailable(Unavailable::Congested) => {
                    second.congested += 1;
                    self.turned_away.push_back(buyer);
                }
                _ => second.otherwise_refused += 1,
            }
        }
        let moment = Moment::default() + now;
        self.window = self.windows.update(&mut self.stream, self.out.len(), served, moment);
    }
}

/// A thousand buyers come each second. Two in five want a hundred seats of one block, of which its shard can sell about 150.
#[test]
fn a_hot_block_costs_only_its_own_excess() -> Result<()> {
    let mut setup = Setup::steady(Shape { shards: [SHARDS, 0, 1], ..Shape::default() });
    setup.pace.slowdown = SLOWDOWN;
    setup.tuning.turn_work /= SLOWDOWN;
    let mut script = Script::with(setup);
    let topology = script.setup.topology.clone();
    let seats = topology.store_named("seats").expect("the shape has it");
    let hot = ops::partition_in(seats, 0, "hot");
    let (start, mut client) = (script.now(), Client::default());
    let mut seconds = vec![Second::default(); 6];
    for number in 0..1_000 * seconds.len() {
        let (now, shard) = (script.now() - start, number / 5 % SHARDS);
        let own = || ops::partition_in(seats, shard, &format!("{number}-"));
        let (wish, block, count) = match (number % 5, shard) {
            (0 | 1, _) => (Wish::HotBlock, hot.clone(), 100),
            (_, 0) => (Wish::Neighbour, own(), 1),
            _ => (Wish::OtherShard, own(), 1),
        };
        let seats = (0..count).map(|it| ops::take(&block, &format!("{number}-{it}"), "x"));
        let order = ops::doc(&number.to_string(), "order", doc::Change::Delete, None);
        let ask = script.transaction(seats.chain([order]).collect());
        client.backlog.push(Buyer { wish, came: now, ask });
        client.hear(&script, now, &mut seconds[number / 1_000]);
        client.send(&mut script, now);
        script.run_for(ms(1));
    }
    let is_good = |Second { sold: [hot, neighbours, others], longest_ms, aborted, .. }: &Second| {
        let is_prompt = longest_ms[1] < 100 && longest_ms[2] < 20;
        *hot > 120 && *neighbours > 140 && *others > 440 && is_prompt && *aborted == 0
    };
    ensure!(seconds.iter().all(is_good), "{seconds:?}");
    let is_brief = |it: &Second| it.longest_call < 2 * TIMELY && it.congested > 0;
    ensure!(seconds[3..].iter().all(is_brief), "{seconds:?}");
    ensure!(seconds.iter().all(|it| it.otherwise_refused == 0), "{seconds:?}");
    probes::demand("a partition's queue is found to be standing")
}

/// Each read examines a thousand seats.
#[test]
fn too_many_reads_are_not_told_that_their_shard_is_away() -> Result<()> {
    let mut script = Script::slow(Shape::default());
    for row in 0..20 {
        let seat = |it| ops::put("block", &format!("{row}-{it}"), "x");
        script.commit(C2, (0..50).map(seat).collect())?;
    }
    let read = Ask::Read(ReadRequest { reads: vec![scan(1_000)], snapshot: None });
    let calls = Vec::from_iter((0..200).map(|_| script.send(C2, read.clone(), ms(5_000))));
    script.run_for(ms(5_000));
    let causes = Vec::from_iter(calls.into_iter().filter_map(|call| match script.response(call) {
        Some(Response::Unavailable(cause)) => Some(*cause),
        _ => None,
    }));
    ensure!(
        !causes.is_empty() && causes.iter().all(|&it| it == Unavailable::Congested),
        "{causes:?}"
    );
    Ok(())
}

#[test]
fn reads_that_fill_a_gateways_share_are_told_whether_their_shard_is_away() -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.requests = 40;
    let mut script = Script::with(setup);
    script.commit(C2, vec![ops::put("block", "1", "x")])?;
    let causes_of_a_flood = |script: &mut Script| {
        let read = Ask::Read(ReadRequest { reads: vec![scan(1)], snapshot: None });
        let calls = Vec::from_iter((0..60).map(|_| script.send(C2, read.clone(), ms(5_000))));
        script.run_for(ms(2_000));
        let mut causes = Vec::from_iter(calls.iter().filter_map(|&it| match script.response(it) {
            Some(Response::Unavailable(cause)) => Some(*cause),
            _ => None,
        }));
        causes.dedup();
        causes
    };
    let causes = causes_of_a_flood(&mut script);
    ensure!(causes == [Unavailable::Congested], "with every node up: {causes:?}");

    SEATS.iter().for_each(|&it| script.cluster.pause(it));
    causes_of_a_flood(&mut script);
    let causes = causes_of_a_flood(&mut script);
    ensure!(causes == [Unavailable::Stalled], "with the shard frozen: {causes:?}");
    Ok(())
}
