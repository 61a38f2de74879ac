//! A steady trickle of sales, whose upkeep should cost no more than a flood's.

use std::{cell::Cell, rc::Rc};

use anyhow::{Result, ensure};
use ledgerline_node::Message;
use ledgerline_protocol::{Message::Shard, ToShard};
use ledgerline_sim::{Setup, Shape, clients::ops, ms};

use crate::{C0, Script};

/// About forty a second, for two seconds.
fn sell(script: &mut Script) -> Result<()> {
    let end = script.now() + ms(2_000);
    while script.now() < end {
        let seat = format!("{:?}", script.now());
        script.commit_unlogged(C0, vec![ops::put("block", &seat, "ann")])?;
        script.run_for(ms(20));
    }
    Ok(())
}

#[test]
fn a_shard_is_surveyed_four_times_a_second_and_its_feed_still_empties() -> Result<()> {
    let mut script = Script::with(Setup::steady(Shape { decision_groups: 1, ..Shape::default() }));
    sell(&mut script)?;
    let surveys = Rc::new(Cell::new(0));
    let count = surveys.clone();
    script.cluster.hold = Some(Box::new(move |_, message: &Message| {
        let is_a_survey = matches!(message.protocol(), Some(Shard(ToShard::Survey(_))));
        count.update(|it| it + u32::from(is_a_survey));
        false
    }));
    sell(&mut script)?;
    ensure!((4..=9).contains(&surveys.get()), "{} surveys in two seconds", surveys.get());
    ensure!(script.kept().is_some_and(|it| it < 30), "the feed has fallen behind");

    let deadline = script.now() + ms(500);
    script.until(deadline, "the feed is empty", |script| script.kept() == Some(0))?;
    script.finish()
}
