//! A store claims commits that a decision group does not have. It may have been taken over, or the
//! group may have gone back to before it was formed anew, and then nothing else shows that.

use anyhow::{Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, status::Halt};
use ledgerline_node::Message;
use ledgerline_protocol::Message::{Coordinator, Shard};
use ledgerline_protocol::{Admin, FeedOffset, Response, ToCoordinator, ToShard, codec};
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, ORDERS, PAYMENTS, SEATS, Script};

const GROUP: GroupId = GroupId(1);
const COORDINATORS: [NodeId; 3] = [C0, C1, C2];

impl Script {
    fn with_a_sale() -> Result<Self> {
        let mut script = Self::new();
        script.commit(C0, vec![ops::put("block", "1", "ann")])?;
        script.run_for(ms(1_000));
        Ok(script)
    }

    /// Returns the first disks.
    fn form_anew_and_sell(&mut self) -> Result<[Directory; 3]> {
        let first = self.exchange(Default::default());
        self.tell_the_group(Admin::Bootstrap);
        self.await_halted_group()?;
        self.tell_the_group(Admin::Vouch);
        // The shard halts too, as soon as it is asked for anything.
        let seats = self.group_of(SEATS[0]);
        self.begin(C0, vec![ops::put("block", "2", "bob")]);
        self.run_for(ms(4_000));
        SEATS.into_iter().for_each(|node| drop(self.cluster.admin(node, Admin::Vouch(seats))));
        (0..3).try_for_each(|_| self.commit(C0, vec![ops::put("block", "3", "cy")]))?;
        Ok(first)
    }

    /// Reboots the coordinators on other disks for the decision group, and returns their own.
    fn exchange(&mut self, disks: [Directory; 3]) -> [Directory; 3] {
        self.cluster.has_lost_data = true;
        COORDINATORS.into_iter().for_each(|node| self.cluster.cut_power(node));
        // Nothing that they have sent each other outlasts the reboot.
        self.run_for(ms(10));
        let mut disks = disks.into_iter();
        let own = COORDINATORS.map(|it| self.cluster.swap_files(it, GROUP, disks.next().unwrap()));
        COORDINATORS.into_iter().for_each(|node| self.cluster.start(node));
        own
    }

    fn tell_the_group(&mut self, word: fn(GroupId) -> Admin) {
        COORDINATORS.into_iter().for_each(|node| drop(self.cluster.admin(node, word(GROUP))));
    }

    fn await_halted_group(&mut self) -> Result<()> {
        self.until(self.now() + ms(5_000), "it has halted", |script| {
            let halt = |node| script.cluster.replica(node, GROUP)?.halt();
            COORDINATORS.into_iter().filter_map(halt).any(|it| matches!(it, Halt::Forgotten { .. }))
        })
    }
}

#[test]
fn a_group_that_is_formed_anew_halts_and_so_does_its_predecessor_if_that_comes_back() -> Result<()>
{
    crate::untallied::begin();
    for is_excused in [false, true] {
        let mut script = Script::with_a_sale()?;
        let first = script.form_anew_and_sell()?;
        script.hold(|(from, _), message| SEATS.contains(&from) && message.is_any_survey_answer());
        script.exchange(first);
        // Or they would remember the successor's term, and the seats would not be alone in knowing better.
        script.restart(&[PAYMENTS, ORDERS].concat());
        script.run_for(ms(2_000));
        if is_excused {
            script.tell_the_group(Admin::VouchRebooted);
            script.commit(C0, vec![ops::open("ann", false)])?;
        }
        script.release();
        script.await_halted_group()?;
    }
    Ok(())
}

/// It has not rebooted, and it shares nothing with the group that made the later sales.
#[test]
fn a_predecessor_that_is_resumed_with_its_memory_halts_at_its_next_election() -> Result<()> {
    halts_though_resumed(&COORDINATORS)
}

/// So no second store can bear the first one out.
#[test]
fn so_it_does_if_every_other_store_has_gone_back_with_it() -> Result<()> {
    halts_though_resumed(&[COORDINATORS, PAYMENTS, ORDERS].concat())
}

fn halts_though_resumed(nodes: &[NodeId]) -> Result<()> {
    // Runs are deterministic, so the second is a snapshot of the first.
    let (mut script, mut snapshot) = (Script::with_a_sale()?, Script::with_a_sale()?);
    script.form_anew_and_sell()?;
    let sale = script.transaction(vec![ops::take("block", "4", "dee")]);
    let id = sale.id().expect(LOST_TRACK);
    script.decide(C0, sale)?;
    script.run_for(ms(500));

    // Nothing that they have sent each other outlasts their later lives.
    nodes.iter().for_each(|&node| script.cluster.pause(node));
    script.run_for(ms(10));
    let gone_back = script.now() - snapshot.now();
    for &node in nodes {
        snapshot.cluster.pause(node);
        std::mem::swap(script.cluster.host(node), snapshot.cluster.host(node));
    }
    for &node in nodes {
        script.cluster.reconnect(node);
        script.cluster.resume_unaware(node, gone_back);
    }
    script.run_for(ms(1_000));
    let leader = script.await_leader(GROUP)?;
    script.cluster.admin(leader, Admin::Drain);
    script.run_for(ms(2_000));
    let answer = script.call(C0, Ask::Resolve(id), ms(3_000));
    ensure!(!matches!(answer, Some(Response::Decided(_))), "a paid order is now {answer:?}");
    script.await_halted_group()
}

// Known issue: lying-store-halts-decisions
#[test]
#[should_panic(expected = "expected a commit")]
fn a_store_that_claims_commits_which_never_were_halts_no_other() {
    let mut script = Script::with_a_sale().unwrap();
    // Otherwise the simulator itself objects to the halt.
    script.cluster.has_lost_data = true;
    script.hold(|(_, to), message| ORDERS.contains(&to) && message.is_roll_call());
    let leader = script.await_leader(GROUP).unwrap();
    script.cluster.admin(leader, Admin::Drain);
    for _ in 0..300 {
        for ((from, to), bytes) in std::mem::take(&mut script.cluster.held) {
            let Ok(Message::Protocol(Shard(ToShard::RollCall(group, nonce)))) =
                codec::decode(&bytes)
            else {
                panic!("{LOST_TRACK}")
            };
            let (reached, memory) = (FeedOffset(5), Default::default());
            let claim = ToCoordinator::SurveyedByLeader { group, nonce, reached, memory };
            script
                .cluster
                .release((to, from), codec::encode(&Message::Protocol(Coordinator(claim))));
        }
        script.run_for(ms(10));
    }
    script.commit(C0, vec![ops::put("block", "2", "bob")]).unwrap();
}

// Known issue: silent-store-holds-up-rebooted-groups
#[test]
#[should_panic(expected = "expected a commit")]
fn a_store_that_keeps_silent_holds_up_no_other_after_the_coordinators_have_rebooted() {
    let mut script = Script::new();
    script.hold(|(from, _), message| ORDERS.contains(&from) && message.is_any_survey_answer());
    COORDINATORS.into_iter().for_each(|node| script.cluster.cut_power(node));
    COORDINATORS.into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(5_000));
    script.commit(C0, vec![ops::put("block", "1", "ann")]).unwrap();
}
