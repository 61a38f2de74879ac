//! The traces of `testing/models/old-disks.txt` in which only a floor keeps a commit.
//!
//! Marks would keep it too, so those who have any are killed before they can log them or pass them on.

use anyhow::{Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::Standing;
use ledgerline_model::{GroupId, NodeId, Outcome, TxnId};
use ledgerline_protocol::Response;
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::{Setup, Shape, ms};

use crate::{LOST_TRACK, Script};

const DECISION: GroupId = GroupId(1);
const LAGGARDS: [NodeId; 2] = [NodeId(0), NodeId(1)];
const LEADER: NodeId = NodeId(2);
const FORGETTER: NodeId = NodeId(3);
/// Its disk stays good.
const KEEPER: NodeId = NodeId(4);

fn back_up(script: &mut Script, node: NodeId) -> Directory {
    script.cluster.host(node).drive.state().directory(DECISION).copy()
}

fn reboot_on(script: &mut Script, node: NodeId, files: Directory) {
    script.cluster.cut_power(node);
    script.cluster.swap_files(node, DECISION, files);
    script.cluster.start(node);
}

/// Three of five have a sale. `FORGETTER` goes back to before it, and takes it for its floor on the word of
/// `KEEPER`. That one and the leader are then down. Also returns the leader's disk from before the sale.
fn only_a_floor_knows_of_a_sale() -> Result<(Script, TxnId, Directory)> {
    let shape = Shape { coordinators: 5, replicas: 5, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    script.run_for(ms(500));
    let [leaders, forgetters] = [LEADER, FORGETTER].map(|node| back_up(&mut script, node));
    script.hold(|(from, to), message| {
        message.is_within(DECISION) && LAGGARDS.contains(&from) != LAGGARDS.contains(&to)
    });
    let sale = script.transaction(vec![ops::take("block", "1", "ann")]);
    let id = sale.id().expect("it is a commit");
    script.decide(LEADER, sale)?;
    [LEADER, FORGETTER, KEEPER].into_iter().for_each(|node| script.cluster.crash(node));
    script.cluster.held.clear();

    script.hold(|(from, _), it| from == KEEPER && it.is_within(DECISION) && it.contains("Raft("));
    script.cluster.start(KEEPER);
    reboot_on(&mut script, FORGETTER, forgetters);
    script.until(script.now() + ms(150), "it has a floor", |script| {
        let standing = script.cluster.replica(FORGETTER, DECISION).map(|it| it.standing);
        !matches!(standing, Some(Standing::Suspect { .. }))
    })?;
    ensure!(script.cluster.leader(DECISION).is_none(), LOST_TRACK);
    script.cluster.crash(KEEPER);
    (script.cluster.hold, script.cluster.held) = (None, Vec::new());
    Ok((script, id, leaders))
}

/// By now a leader that lacks the sale would have overwritten it.
fn still_has_the_sale_once_the_keeper_is_back(script: &mut Script, id: TxnId) -> Result<()> {
    script.run_for(ms(3_000));
    script.cluster.start(KEEPER);
    let response = script.call(KEEPER, Ask::Resolve(id), ms(5_000));
    let is_kept = matches!(response, Some(Response::Decided(Outcome::Committed(_))));
    ensure!(is_kept, "the sale is lost: it was told {response:?}");
    script.finish()
}

#[test]
fn a_sale_outlasts_an_old_disk_that_hears_only_from_those_who_lack_it() -> Result<()> {
    let (mut script, id, _) = only_a_floor_knows_of_a_sale()?;
    still_has_the_sale_once_the_keeper_is_back(&mut script, id)
}

#[test]
fn and_a_second_old_disk_that_can_learn_of_it_only_from_the_first() -> Result<()> {
    let (mut script, id, leaders_backup) = only_a_floor_knows_of_a_sale()?;
    reboot_on(&mut script, LEADER, leaders_backup);
    still_has_the_sale_once_the_keeper_is_back(&mut script, id)
}
