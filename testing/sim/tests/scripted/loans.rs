//! Followers that are lent to their groups' threads, to apply their entries there.

use std::{cell::Cell, rc::Rc};

use anyhow::{Result, bail, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{GroupId, NodeId, Outcome, ReadRequest, Timestamp};
use ledgerline_protocol::pledge::AboutPledges;
use ledgerline_protocol::{Message::Coordinator, Response, ToCoordinator, Tuning};
use ledgerline_sim::{Setup, Shape, clients::ops, ms, probes, us};
use ledgerline_storage::Lane;

use crate::{C0, C1, C2, Script};

/// Every follower is lent for every entry, however idle its node is.
pub fn lending(setup: Setup) -> Setup {
    Setup { tuning: Tuning { lends_when_busy: 0.0, lent_entry_bytes: 0, ..setup.tuning }, ..setup }
}

impl Script {
    fn sell_in_the_group_of(&mut self, leader: NodeId, seat: usize) -> Result<Timestamp> {
        let sale = self.led_by(leader, vec![ops::take("block", &seat.to_string(), "ann")]);
        match self.call(leader, sale, ms(5_000)) {
            Some(Response::Decided(Outcome::Committed(at))) => Ok(at),
            other => bail!("expected a commit, not {other:?}"),
        }
    }
}

#[test]
fn followers_of_eleven_groups_apply_apart_and_then_lead_with_every_outcome() -> Result<()> {
    let shape = Shape { coordinators: 12, replicas: 12, decision_groups: 11, ..Shape::default() };
    let mut script = Script::with(lending(Setup::steady(shape)));
    let topology = script.setup.topology.clone();
    let leaders = Vec::from_iter(topology.decision_groups().iter().map(|it| it.members[0]));
    for (seat, &leader) in leaders.iter().cycle().take(44).enumerate() {
        script.sell_in_the_group_of(leader, seat)?;
    }
    ensure!(probes::demand("a follower is lent to its group's thread").is_ok(), "none was lent");
    leaders[..5].iter().for_each(|&node| script.cluster.crash(node));
    for group in topology.decision_groups() {
        script.await_leader(group.id)?;
    }
    script.commit(leaders[10], vec![ops::take("block", "44", "eve")])?;
    script.finish()
}

#[test]
fn a_starved_thread_holds_up_one_sale_for_a_tick_and_no_other() -> Result<()> {
    let mut script = Script::with(lending(Setup::steady(Shape::default())));
    script.sell_in_the_group_of(C2, 0)?;
    script.run_for(ms(500));
    [C0, C1].into_iter().for_each(|node| script.cluster.stall(node, &[Lane::Apply]));
    let mut slow = Vec::new();
    for seat in 1..40 {
        let began = script.now();
        script.sell_in_the_group_of(C2, seat)?;
        slow.extend(Some(script.now() - began).filter(|&it| it > ms(20)));
    }
    ensure!(slow.len() <= 1 && slow.iter().all(|&it| it < ms(45)), "sales took {slow:?}");
    ensure!(script.cluster.leader(GroupId(1)) == Some(C2), "the leader has changed");
    [C0, C1].into_iter().for_each(|node| script.cluster.stall(node, &[]));
    script.finish()
}

/// `C1` is down, so `C0` has acknowledged every sale that a buyer has heard of.
#[test]
fn a_notary_whose_replica_is_lent_still_names_every_commit_that_it_has_acknowledged() -> Result<()>
{
    let mut script = Script::with(lending(Setup::steady(Shape::default())));
    script.cluster.crash(C1);
    script.run_for(ms(1_500));
    let (told, answers) = (Rc::new(Cell::new(Timestamp::default())), Rc::new(Cell::new([0, 0])));
    let (latest, counts) = (told.clone(), answers.clone());
    script.cluster.hold = Some(Box::new(move |(from, _), message| {
        if let Some(Coordinator(ToCoordinator::Pledges(about))) = message.protocol()
            && let (C0, AboutPledges::Stamped { notary, .. }) = (from, &**about)
        {
            let [all, short] = counts.get();
            counts.set([all + 1, short + u32::from(notary.newest < latest.get())]);
        }
        false
    }));
    for seat in 0..100 {
        told.set(script.sell_in_the_group_of(C2, seat)?);
        // Until the heartbeat that tells the follower to apply the sale, and beyond.
        for _ in 0..(seat % 10) * 15 {
            let read = ReadRequest { snapshot: None, reads: vec![ops::get("block", "0")] };
            script.send(C2, Ask::Read(read), ms(1_000));
            script.run_for(us(500));
        }
    }
    let [all, short] = answers.get();
    ensure!(all > 500 && short == 0, "{short} of {all} answers were below a commit that was told");
    script.cluster.hold = None;
    script.finish()
}
