//! Data that is not in the page cache, on a disk that is slow to read it.

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{
    Basis, Condition, NodeId, Op, Outcome, Query, ReadRequest, Reason, Transaction, kv,
};
use ledgerline_protocol::{Response, Tuning};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::network::one_way;
use ledgerline_sim::cluster::page_cache::PageCache;
use ledgerline_sim::{Dice, Setup, Shape, ms};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

/// Ann has seat 1, which is in a run on every replica, and in no page cache.
fn with_a_cold_seat() -> Result<Script> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_table_bytes: 1, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    script.run_for(ms(200));
    for node in SEATS {
        let cache = PageCache::new(ms(60_000), Dice::new(0));
        script.cluster.host(node).drive.state().page_cache = Some(cache);
    }
    Ok(script)
}

fn pass_on(from: &str, to: &str) -> Vec<Op> {
    let when = Condition::Equals(kv::Value::Text(from.into()));
    vec![ops::kv("block", "1", kv::Change::Put(to.into()), Some(when))]
}

#[test]
fn a_branch_that_waits_for_the_disk_holds_up_nobody_and_is_judged_when_it_resumes() -> Result<()> {
    let mut script = with_a_cold_seat()?;
    script.cluster.stall(SEATS[0], &[Lane::Fetch]);
    let reads = vec![ops::get("block", "1")];
    let read = script.send(C0, Ask::Read(ReadRequest { reads, snapshot: None }), ms(5_000));
    let gift = script.begin(C0, pass_on("ann", "bob"));

    // A write without a condition needs nothing from the disk.
    script.commit(C0, vec![ops::put("block", "1", "cat")])?;
    ensure!(script.response(read).is_none() && script.response(gift).is_none());

    script.cluster.stall(SEATS[0], &[]);
    script.run_for(ms(50));
    ensure!(matches!(script.response(read), Some(Response::Read(_))));
    ensure!(matches!(script.response(gift), Some(Response::Decided(Outcome::Aborted { .. }))));
    script.finish()
}

#[test]
fn a_replay_waits_for_the_disk_and_keeps_its_leader() -> Result<()> {
    let mut script = with_a_cold_seat()?;
    let seats = script.group_of(SEATS[0]);
    script.commit_unlogged(C0, pass_on("ann", "bob"))?;
    script.cluster.crash(SEATS[0]);
    SEATS[1..].iter().for_each(|&node| script.cluster.stall(node, &[Lane::Fetch]));
    script.run_for(ms(1_000));
    let term = |script: &mut Script| script.cluster.replica(SEATS[1], seats).map(|it| it.term);
    let before = term(&mut script);
    script.run_for(ms(1_000));
    ensure!(script.cluster.leader(seats).is_none(), "it serves without the commit");

    SEATS[1..].iter().for_each(|&node| script.cluster.stall(node, &[]));
    script.commit(C0, pass_on("bob", "cat"))?;
    ensure!(term(&mut script) == before, "there was another election");
    script.finish()
}

#[test]
fn a_long_read_ends_though_its_first_blocks_are_evicted_before_its_last_are_read() -> Result<()> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_table_bytes: 1, block_bytes: 64, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    let seats = (0..400).map(|seat| ops::put("block", &seat.to_string(), "sold"));
    script.commit(C0, seats.collect())?;
    script.run_for(ms(200));
    let cache = PageCache::new(ms(10), Dice::new(0));
    script.cluster.host(SEATS[0]).drive.state().page_cache = Some(cache);

    let scan = kv::Query::Scan { partition: "block".into(), after: None, limit: 1_000 };
    let request = ReadRequest { reads: vec![ops::read(Query::Kv(scan))], snapshot: None };
    let response = script.call(C0, Ask::Read(request), ms(1_000));
    ensure!(matches!(response, Some(Response::Read(_))), "{response:?}");
    script.finish()
}

/// Reading ahead fetches the scan above in so few rounds that it could start again after each.
#[test]
fn a_read_of_more_blocks_than_it_can_fetch_between_two_evictions_ends() -> Result<()> {
    // The second leaves the shard no memory for pins.
    [Tuning::default().backlog_bytes, 1].into_iter().try_for_each(long_cold_read_ends)
}

fn long_cold_read_ends(backlog_bytes: usize) -> Result<()> {
    let mut setup = Setup::steady(Shape::default());
    setup.tuning.backlog_bytes = backlog_bytes;
    let tuning = Tuning { checkpoint_table_bytes: 1, block_bytes: 64, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    let seats = (0..1_000).map(|seat| ops::put("block", &seat.to_string(), "sold"));
    script.commit(C0, seats.collect())?;
    script.run_for(ms(200));
    let cache = PageCache::new(ms(10), Dice::new(0));
    script.cluster.host(SEATS[0]).drive.state().page_cache = Some(cache);
    script.cluster.host(SEATS[0]).disk_delay = ms(3);

    let scan = kv::Query::Scan { partition: "block".into(), after: None, limit: 1_000 };
    let request = ReadRequest { reads: vec![ops::read(Query::Kv(scan))], snapshot: None };
    let response = script.call(C0, Ask::Read(request), ms(1_000));
    ensure!(matches!(response, Some(Response::Read(_))), "{response:?}");
    script.finish()
}

#[test]
fn a_repeat_of_an_old_id_waits_for_its_outcome_while_new_ids_commit() -> Result<()> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_table_bytes: 1, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    let sale = script.transaction(vec![ops::add("gala", "sold", 1, None, None)]);
    script.decide(C0, sale.clone())?;
    script.run_for(ms(2_000));
    let cache = PageCache::new(ms(60_000), Dice::new(0));
    script.cluster.host(C2).drive.state().page_cache = Some(cache);
    script.cluster.stall(C2, &[Lane::Fetch]);

    let repeat = script.send(C0, sale, ms(5_000));
    script.commit_unlogged(C0, vec![ops::put("block", "1", "ann")])?;
    script.run_for(ms(50));
    ensure!(script.response(repeat).is_none(), "it has been answered without its outcome");

    script.cluster.stall(C2, &[]);
    script.run_for(ms(50));
    ensure!(matches!(script.response(repeat), Some(Response::Decided(Outcome::Committed(_)))));
    script.finish()
}

const MANY: usize = 400;

/// So many seats are sold, each in a block of its own.
fn with_many_seats() -> Result<Script> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_table_bytes: 1, block_bytes: 64, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    let seats = (0..MANY).map(|seat| ops::put("block", &seat.to_string(), &"sold".repeat(20)));
    script.commit(C0, seats.collect())?;
    script.run_for(ms(200));
    Ok(script)
}

/// From now on the shard's page caches keep nothing from one turn to the next.
fn squeeze_page_caches(script: &mut Script) {
    for node in SEATS {
        let cache = PageCache::new(ms(0), Dice::new(0));
        script.cluster.host(node).drive.state().page_cache = Some(cache);
        script.cluster.host(node).disk_delay = ms(3);
    }
}

/// The last check reads everything, which takes some page cache.
fn relax_and_finish(mut script: Script) -> Result<()> {
    SEATS.into_iter().for_each(|node| script.cluster.host(node).drive.state().page_cache = None);
    script.finish()
}

fn audit() -> Vec<Op> {
    let is_sold = |seat: usize| {
        ops::kv("block", &seat.to_string(), kv::Change::Check, Some(Condition::Present))
    };
    (0..MANY).map(is_sold).chain([ops::put("block", "audit", "done")]).collect()
}

#[test]
fn a_branch_commits_though_its_blocks_are_never_all_in_the_page_cache() -> Result<()> {
    let mut script = with_many_seats()?;
    squeeze_page_caches(&mut script);
    script.commit(C0, audit())?;
    relax_and_finish(script)
}

#[test]
fn a_transactions_cold_reads_are_fetched_together_and_a_stale_one_is_found() -> Result<()> {
    for is_stale in [false, true] {
        let mut script = with_many_seats()?;
        let reads = Vec::from_iter((0..MANY).map(|seat| ops::get("block", &seat.to_string())));
        let request = ReadRequest { reads: reads.clone(), snapshot: None };
        let Some(Response::Read(read)) = script.call(C0, Ask::Read(request), ms(1_000)) else {
            bail!("the read has failed");
        };
        if is_stale {
            script.commit(C0, vec![ops::put("block", "200", "free")])?;
            script.run_for(ms(200));
        }
        squeeze_page_caches(&mut script);
        let (id, basis) = (script.new_id(0), Some(Basis::new(read.snapshot, reads)));
        let ops = vec![ops::put("block", "audit", "done")];
        let ask = script.history.add(Transaction { id, ops, basis });
        match script.call(C0, ask, ms(500)) {
            Some(Response::Decided(Outcome::Committed(_))) if !is_stale => {}
            Some(Response::Decided(Outcome::Aborted { reason: Reason::Conflict, .. }))
                if is_stale => {}
            other => bail!("it got {other:?}"),
        }
        relax_and_finish(script)?;
    }
    Ok(())
}

#[test]
fn a_replay_ends_though_its_blocks_are_never_all_in_the_page_cache() -> Result<()> {
    let mut script = with_many_seats()?;
    let seats = script.group_of(SEATS[0]);
    script.hold(|_, message| message.carries_a_finish());
    script.commit_unlogged(C0, audit())?;
    script.cluster.crash(SEATS[0]);
    script.lose_held();
    squeeze_page_caches(&mut script);
    script.until(script.now() + ms(2_000), "it serves", |it| it.cluster.leader(seats).is_some())?;
    let leader = script.await_leader(seats)?;
    ensure!(script.shard_stats(leader).is_some_and(|it| it.replayed == 1), "{LOST_TRACK}");
    relax_and_finish(script)
}

/// The two followers are well, and either could answer at once.
#[test]
fn an_old_outcome_can_be_had_though_the_leaders_disk_is_slow_to_read() -> Result<()> {
    for disk_delay_ms in [10, 2_000, 3_000] {
        let setup = Setup::steady(Shape::default());
        let tuning = Tuning { checkpoint_table_bytes: 1, ..setup.tuning };
        let mut script = Script::with(Setup { tuning, ..setup });
        let sale = script.transaction(vec![ops::add("gala", "sold", 1, None, None)]);
        let id = sale.id().expect("it is a commit");
        script.decide(C0, sale)?;
        script.run_for(ms(2_000));
        let cache = PageCache::new(ms(300), Dice::new(0));
        script.cluster.host(C2).drive.state().page_cache = Some(cache);
        script.cluster.host(C2).disk_delay = ms(disk_delay_ms);

        let began = script.now();
        while !matches!(script.call(C0, Ask::Resolve(id), ms(5_000)), Some(Response::Decided(_))) {
            ensure!(script.now() < began + ms(50_000), "there is no outcome after 50 s");
        }
        let took = script.now() - began;
        ensure!(took <= ms(5_000), "with {disk_delay_ms} ms, the outcome took {took:.1?}");
        script.finish()?;
    }
    Ok(())
}

#[test]
fn a_leader_whose_reads_hang_hands_over_and_returns_only_once_they_do_not() -> Result<()> {
    let mut script = with_a_cold_seat()?;
    let seats = script.group_of(SEATS[0]);
    script.cluster.stall(SEATS[0], &[Lane::Fetch]);
    script.commit(C0, pass_on("ann", "bob"))?;
    script.run_for(ms(40_000));
    ensure!(script.await_leader(seats)? != SEATS[0], "it was given its group again");

    script.cluster.stall(SEATS[0], &[]);
    let is_back = |script: &mut Script| script.cluster.leader(seats) == Some(SEATS[0]);
    script.until(script.now() + ms(5_000), "it leads again", is_back)?;
    script.finish()
}

/// The shard's leader hears only one coordinator, whose reads hang: from the first, or once it leads.
#[test]
fn a_decision_group_does_not_keep_going_to_a_follower_that_reaches_more_but_cannot_read()
-> Result<()> {
    for hangs_at_once in [false, true] {
        let setup = Setup::steady(Shape::default());
        let tuning = Tuning { checkpoint_table_bytes: 1, ..setup.tuning };
        let mut script = Script::with(Setup { tuning, ..setup });
        let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
        let id = sale.id().expect("it is a commit");
        script.decide(C0, sale)?;
        script.run_for(ms(2_000));
        let group = script.setup.topology.decision_groups()[0].id;
        let cache = PageCache::new(ms(60_000), Dice::new(0));
        script.cluster.host(C0).drive.state().page_cache = Some(cache);
        script.cluster.network.cut(&one_way(&[C1, C2], &[SEATS[0]]));
        if !hangs_at_once {
            let others = one_way(&[C1, C2], &SEATS[1..]);
            script.cluster.network.cut(&others);
            let leads = |script: &mut Script| script.cluster.leader(group) == Some(C0);
            script.until(script.now() + ms(2_000), "it takes the group", leads)?;
            script.cluster.network.mend(&others);
        }
        script.cluster.stall(C0, &[Lane::Fetch]);

        let mut leaders = Vec::new();
        for _ in 0..45 {
            script.send(C1, Ask::Lookup(id), ms(500));
            script.run_for(ms(100));
            leaders.extend(script.cluster.leader(group));
        }
        leaders.dedup();
        let turns = leaders.iter().filter(|&&leader| leader == C0).count();
        ensure!(turns == usize::from(!hangs_at_once), "it was led by {leaders:?}");
        let began = script.now();
        ensure!(matches!(script.call(C1, Ask::Lookup(id), ms(400)), Some(Response::Decided(_))));
        script.commit(C1, pass_on("ann", "bob"))?;
        ensure!(script.now() <= began + ms(500), "a sale took {:?}", script.now() - began);
        script.finish()?;
    }
    Ok(())
}

/// Who leads the shard in 25 s of cold reads. `stalls` is given the leader, a node and a step of 100 ms.
fn leaders_while(stalls: impl Fn(NodeId, NodeId, u64) -> bool) -> Result<Vec<NodeId>> {
    let mut script = with_a_cold_seat()?;
    let (seats, mut leaders) = (script.group_of(SEATS[0]), Vec::new());
    for node in SEATS {
        let cache = PageCache::new(ms(1), Dice::new(0));
        script.cluster.host(node).drive.state().page_cache = Some(cache);
    }
    for step in 0..250 {
        let leader = script.await_leader(seats)?;
        for node in SEATS {
            let lanes: &[_] = if stalls(leader, node, step) { &[Lane::Fetch] } else { &[] };
            script.cluster.stall(node, lanes);
        }
        let reads = vec![ops::get("block", "1")];
        script.send(C0, Ask::Read(ReadRequest { reads, snapshot: None }), ms(1_000));
        script.run_for(ms(100));
        leaders.push(leader);
    }
    SEATS.into_iter().for_each(|node| script.cluster.stall(node, &[]));
    leaders.dedup();
    script.finish().map(|()| leaders)
}

#[test]
fn no_leader_moves_when_every_disk_is_slow_to_read() -> Result<()> {
    let leaders = leaders_while(|_, _, _| true)?;
    ensure!(leaders == [SEATS[0]], "with reads that hang, it was led by {leaders:?}");
    for steps in [3, 10, 40] {
        let leaders = leaders_while(|_, _, step| step % steps > 0)?;
        ensure!(leaders == [SEATS[0]], "with reads of {steps} steps, it was led by {leaders:?}");
    }
    Ok(())
}

#[test]
fn a_group_does_not_go_round_and_round_when_leading_makes_reads_slow() -> Result<()> {
    let leaders = leaders_while(|leader, node, step| node == leader && step % 18 > 0)?;
    ensure!((2..=4).contains(&leaders.len()), "it has been led by {leaders:?}");
    Ok(())
}

#[test]
fn a_leader_whose_reads_hang_hands_over_though_every_replica_has_done_so_before() -> Result<()> {
    let leaders = leaders_while(|leader, node, _| node == leader)?;
    ensure!(leaders.len() >= 7, "in 25 s it has been led only by {leaders:?}");
    Ok(())
}

/// Whatever is fetched is evicted before the next turn. The scans are older than the checkout, so the disk
/// serves them first, and together they ask for more than one fetch holds.
#[test]
fn reads_end_on_a_cache_that_keeps_nothing_and_leave_the_disk_to_a_checkout() -> Result<()> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_table_bytes: 1, block_bytes: 64, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    for block in ["block", "map"] {
        let seats = (0..200).map(|seat| ops::put(block, &seat.to_string(), "ann"));
        script.commit(C0, seats.collect())?;
    }
    script.run_for(ms(200));
    squeeze_page_caches(&mut script);
    let scan = kv::Query::Scan { partition: "map".into(), after: None, limit: 1_000 };
    let request = ReadRequest { reads: vec![ops::read(Query::Kv(scan))], snapshot: None };
    let scans = [(); 300].map(|()| script.send(C0, Ask::Read(request.clone()), ms(5_000)));
    script.run_for(ms(100));
    script.commit(C0, pass_on("ann", "bob"))?;
    script.run_for(ms(2_000));
    let is_read = |&&call: &&_| matches!(script.response(call), Some(Response::Read(_)));
    let read = scans.iter().filter(is_read).count();
    ensure!(read == scans.len(), "only {read} scans have ended");
    relax_and_finish(script)
}

/// Each read is too short to be caught waiting for long, but a request needs several and keeps the disk busy.
#[test]
fn a_leader_whose_every_read_is_a_little_slow_hands_over() -> Result<()> {
    for disk_delay_ms in [85, 110] {
        let mut script = with_many_seats()?;
        let seats = script.group_of(SEATS[0]);
        squeeze_page_caches(&mut script);
        script.cluster.host(SEATS[0]).disk_delay = ms(disk_delay_ms);
        for seat in 0..20 {
            let reads = vec![ops::get("block", &seat.to_string())];
            script.send(C0, Ask::Read(ReadRequest { reads, snapshot: None }), ms(400));
            script.run_for(ms(100));
        }
        ensure!(script.await_leader(seats)? != SEATS[0], "with {disk_delay_ms} ms, it still leads");
        relax_and_finish(script)?;
    }
    Ok(())
}

/// A read that it tried as a follower has hung, but no request needs one.
#[test]
fn a_decision_leader_that_is_cut_off_gives_way_to_the_only_follower_though_that_cannot_read()
-> Result<()> {
    let setup = Setup::steady(Shape::default());
    let tuning = Tuning { checkpoint_table_bytes: 2_000, ..setup.tuning };
    let mut script = Script::with(Setup { tuning, ..setup });
    (0..60)
        .try_for_each(|seat| script.commit(C0, vec![ops::put("block", &seat.to_string(), "")]))?;
    script.run_for(ms(2_000));
    script.cluster.crash(C1);
    script.cluster.stall(C0, &[Lane::Fetch]);
    script.cut(&[C2], &SEATS);
    for seat in 0..5 {
        script.run_for(ms(4_000));
        script.commit_unlogged(C0, vec![ops::put("row", &seat.to_string(), "")])?;
    }
    script.finish()
}
