//! A link that takes longer to carry an answer than its replica waits before it asks again.

use std::{cell::Cell, rc::Rc, time::Duration};

use anyhow::{Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::Standing;
use ledgerline_model::{NodeId, Outcome};
use ledgerline_node::Message;
use ledgerline_protocol::{Response, codec};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::network::Bottleneck;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, ms};

use crate::sick::noise;
use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script, forgetful};

impl Script {
    /// Returns a count of the bytes that are sent to the node from now on.
    fn slow_link_to(&mut self, node: NodeId, ns_per_byte: u64) -> Rc<Cell<usize>> {
        let (per_byte, longest) = (Duration::from_nanos(ns_per_byte), ms(600_000));
        self.cluster.network.narrow(Some(Bottleneck { node, per_byte, longest }));
        let sent = Rc::new(Cell::new(0));
        let count = sent.clone();
        self.cluster.hold = Some(Box::new(move |(_, to), message: &Message| {
            count.update(|bytes| bytes + if to == node { codec::encoded_len(message) } else { 0 });
            false
        }));
        sent
    }

    fn store(&mut self, keys: std::ops::Range<u64>, bytes: usize) -> Result<()> {
        let put = |key: u64| vec![ops::put("block", &key.to_string(), &noise(bytes, key))];
        keys.into_iter().try_for_each(|key| self.commit(C0, put(key)))
    }
}

/// The decision group keeps 3 MB of commits for a shard that is down. At 20 Mbit/s, they take over a second.
#[test]
fn a_majority_goes_on_while_a_large_state_is_copied() -> Result<()> {
    let mut script = Script::with(forgetful(60));
    let decision = script.setup.topology.decision_groups()[0].id;
    script.cluster.crash(C1);
    script.hold(|(from, _), message| from == SEATS[0] && message.contains("MsgAppend,"));
    for key in 0..15 {
        script
            .commit_unlogged(C2, vec![ops::put("block", &key.to_string(), &noise(200_000, key))])?;
    }
    script.lose_held();
    SEATS.iter().for_each(|&node| script.cluster.crash(node));
    script.run_for(ms(1_000));
    script.cluster.crash(C0);
    let sent = script.slow_link_to(C1, 400);
    script.cluster.start(C1);
    let term = |script: &mut Script| script.cluster.replica(C2, decision).map(|it| it.term);
    let has_begun = |_: &mut Script| sent.get() > 100_000;
    script.until(script.now() + ms(5_000), "the copy has begun", has_begun)?;
    let before = term(&mut script);
    script.until(script.now() + ms(5_000), "it has the state", |script| {
        script.cluster.replica(C1, decision).is_some_and(|it| it.storage.snapshots_installed > 0)
    })?;
    ensure!(term(&mut script) == before, "there were elections");
    ensure!((3_000_000..4_000_000).contains(&sent.get()), "{} bytes were sent", sent.get());
    script.cluster.network.narrow(None);
    script.finish()
}

/// At 2 Mbit/s even the smallest chunk takes longer than the wait before it is asked for again.
#[test]
fn no_chunk_of_a_table_or_of_an_archive_is_sent_twice() -> Result<()> {
    for is_wiped in [true, false] {
        let mut setup = Setup::steady(Shape::default());
        (setup.tuning.checkpoint_table_bytes, setup.tuning.catch_up_bytes) = (64 << 10, 1 << 20);
        let (mut script, node) = (Script::with(setup), SEATS[1]);
        script.store(0..if is_wiped { 0 } else { 60 }, 100_000)?;
        script.run_for(ms(1_000));
        script.cluster.crash(node);
        script.store(100..120, 100_000)?;
        script.run_for(ms(1_000));
        if is_wiped {
            let seats = script.group_of(node);
            script.cluster.swap_files(node, seats, Directory::default());
        }
        let sent = script.slow_link_to(node, 4_000);
        script.cluster.start(node);
        script.until(script.now() + ms(15_000), "it has caught up", |script| {
            script.standing(node) == Some(Standing::Sound)
                && script.storage(node).is_ok_and(|it| it.snapshot_bytes_received > 1_000_000)
        })?;
        ensure!(is_wiped == (script.storage(node)?.snapshots_installed > 0), "{LOST_TRACK}");
        ensure!(sent.get() < 2_700_000, "{} bytes were sent for 2 MB", sent.get());
        script.cluster.network.narrow(None);
        script.finish()?;
    }
    Ok(())
}

/// The follower ignores entries, because it is short of disk, but answers every heartbeat.
#[test]
fn a_probe_is_not_repeated_faster_than_its_link_carries_it() -> Result<()> {
    let (mut script, node) = (Script::new(), SEATS[1]);
    script.limit_disks(&[node], 1 << 30);
    script.store(0..10, 200_000)?;
    let space = script.cluster.host(node).drive.state().space();
    script.limit_disks(&[node], (space.total_bytes - space.free_bytes) * 103 / 100);
    script.run_for(ms(300));
    script.store(10..13, 200_000)?;
    let sent = script.slow_link_to(node, 800);
    script.run_for(ms(10_000));
    ensure!(sent.get() > 1_000_000, "{LOST_TRACK}");
    ensure!(sent.get() < 13_000_000, "{} bytes were sent, and 12.5 MB fit", sent.get());
    script.cluster.network.narrow(None);
    script.limit_disks(&[node], 1 << 30);
    script.finish()
}

/// At 20 Mbit/s the commit takes 1.2 s, to a decision leader from a gateway, or to a shard from that leader.
#[test]
fn a_large_commit_is_not_sent_again_while_it_is_on_its_way() -> Result<()> {
    for (via, behind_the_link) in [(C0, C0), (C2, SEATS[0])] {
        let mut script = Script::new();
        let put = |key: u64| ops::put("block", &key.to_string(), &noise(200_000, key));
        let ask = script.transaction((0..15).map(put).collect());
        let copies = Rc::new(Cell::new(0));
        let count = copies.clone();
        // Held back, not narrowed, so that the copies alone are counted and nobody is deposed.
        script.cluster.hold = Some(Box::new(move |(from, to), message: &Message| {
            let is_copy =
                [from, to].contains(&behind_the_link) && codec::encoded_len(message) > 2_000_000;
            count.update(|it| it + u32::from(is_copy));
            is_copy
        }));
        script.send(via, ask.clone(), ms(5_000));
        script.run_for(ms(1_300));
        ensure!(copies.get() == 1, "it was sent {} times", copies.get());
        // It was lost after all.
        script.lose_held();
        script.run_for(ms(1_000));
        let heard = script.call(C2, Ask::Lookup(ask.id().expect("it is a commit")), ms(500));
        ensure!(matches!(heard, Some(Response::Decided(Outcome::Committed(_)))), "{heard:?}");
        script.finish()?;
    }
    Ok(())
}
