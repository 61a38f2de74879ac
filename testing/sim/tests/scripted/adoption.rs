//! A closed group is heard from while a shard's new leader is still adopting that group's intents.

use anyhow::{Context, Result, ensure};
use ledgerline_model::{NodeId, Op, Outcome, kv};
use ledgerline_node::Message;
use ledgerline_protocol::{
    self as protocol, Decision, FeedOffset, Finish, Response, ToShard, Tuning, codec,
};
use ledgerline_sim::cluster::page_cache::PageCache;
use ledgerline_sim::{Dice, Setup, Shape, clients::ops, ms, probes};
use ledgerline_storage::Lane;

use crate::closing::SHARD;
use crate::{C0, C2, LOST_TRACK, SEATS, Script};

impl Script {
    fn with_a_counter_on_disk() -> Result<Self> {
        let setup = Setup::steady(Shape { decision_groups: 2, ..Shape::default() });
        let tuning = Tuning { checkpoint_table_bytes: 1, ..setup.tuning };
        let mut script = Self::with(Setup { tuning, ..setup });
        script.commit(C0, vec![ops::add("cold", "passes", 3, None, None)])?;
        Ok(script)
    }

    /// Has the group decide these, and then be closed. Returns the finishes that the shard has missed.
    fn park(&mut self, transactions: Vec<Vec<Op>>) -> Result<Vec<Finish>> {
        self.hold(|(_, to), message| SEATS.contains(&to) && message.is_finish());
        for ops in transactions {
            let ask = self.led_by(C2, ops);
            let response = self.call(C2, ask, ms(1_000));
            ensure!(matches!(response, Some(Response::Decided(_))), "{LOST_TRACK}");
        }
        self.close_the_group();
        let finish = |(_, bytes): (_, Vec<u8>)| match codec::decode(&bytes) {
            Ok(Message::Protocol(protocol::Message::Shard(ToShard::Finish(it)))) => Some(it),
            _ => None,
        };
        self.lose_held().into_iter().map(finish).collect::<Option<_>>().context(LOST_TRACK)
    }

    fn deliver_finish(&mut self, to: NodeId, finish: Finish) {
        let message = Message::Protocol(ToShard::Finish(finish).into());
        self.cluster.release((C2, to), codec::encode(&message));
        self.run_for(ms(15));
    }

    /// The transaction's finish reaches a leader that has adopted it, and waits for the disk to adopt another.
    fn finish_during_an_adoption(&mut self, ops: Vec<Op>) -> Result<Decision> {
        let finish = self.park(vec![ops, vec![ops::add("cold", "passes", -1, Some(0), None)]])?[0];
        for &node in &SEATS[1..] {
            let cache = PageCache::new(ms(60_000), Dice::new(0));
            self.cluster.host(node).drive.state().page_cache = Some(cache);
            self.cluster.stall(node, &[Lane::Fetch]);
        }
        self.cluster.crash(SEATS[0]);
        self.run_for(ms(1_000));
        let holders = |script: &mut Self, node| script.shard_stats(node).map(|it| it.holders);
        let leader =
            SEATS.into_iter().find(|&it| holders(self, it) == Some(1)).context(LOST_TRACK)?;
        self.deliver_finish(leader, finish);
        SEATS.into_iter().for_each(|node| self.cluster.stall(node, &[]));
        self.cluster.start(SEATS[0]);
        self.run_for(ms(500));
        ensure!(holders(self, leader) == Some(2), "it has ended an intent that its log has parked");
        probes::demand("a parked group's finish comes during an adoption")?;
        Ok(finish.decision)
    }
}

#[test]
fn a_commit_that_comes_during_an_adoption_is_applied_once() -> Result<()> {
    let mut script = Script::with_a_counter_on_disk()?;
    script.commit(C0, vec![ops::take("block", "1", "ann")])?;
    let refund = vec![ops::kv("block", "1", kv::Change::Delete, None)];
    ensure!(script.finish_during_an_adoption(refund)? != Decision::Abort, "{LOST_TRACK}");
    script.is_committed_in(C0, ops::take("block", "1", "bob"));
    script.change_the_leader_of_seats()?;
    script.finish()
}

/// Another group could otherwise take its key and be parked too, and no leader could adopt both.
#[test]
fn an_abort_that_comes_during_an_adoption_frees_no_key() -> Result<()> {
    let mut script = Script::with_a_counter_on_disk()?;
    let unpaid = vec![ops::put("block", "1", "ann"), ops::transfer("nobody", "gala", 1, None)];
    ensure!(script.finish_during_an_adoption(unpaid)? == Decision::Abort, "{LOST_TRACK}");
    script.change_the_leader_of_seats()?;
    script.finish()
}

/// A stored log may have both a commit and its parked intent. Here a finish names an earlier commit instead.
#[test]
fn a_parked_intent_is_dropped_if_the_table_has_its_commit() -> Result<()> {
    let mut script = Script::with_two_decision_groups();
    let first = script.led_by(C2, vec![ops::take("block", "2", "ann")]);
    let Some(Response::Decided(Outcome::Committed(at))) = script.call(C2, first, ms(1_000)) else {
        anyhow::bail!(LOST_TRACK)
    };
    script.run_for(ms(500));
    let finish = script.park(vec![vec![ops::take("block", "1", "ann")]])?[0];
    script.change_the_leader_of_seats()?;
    script.hold(|_, message| message.is_inquiry());
    script.revive_the_group()?;
    let leader = script.await_leader(SHARD)?;
    let counts = |script: &mut Script| script.shard_stats(leader).map(|it| (it.holders, it.lost));
    ensure!(counts(&mut script) == Some((1, 0)), "{LOST_TRACK}");
    let decision = Decision::Commit { at, place: FeedOffset(1) };
    script.deliver_finish(leader, Finish { decision, ..finish });
    ensure!(counts(&mut script) == Some((0, 0)), "it still holds the key, or reports a loss");
    ensure!(script.is_committed_in(C0, ops::take("block", "1", "bob")), "it has applied it");
    Ok(())
}
