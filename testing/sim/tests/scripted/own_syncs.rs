//! A decision leader with followers to spare asks for no round of confirmation after its own sync.

use std::{cell::Cell, rc::Rc};

use anyhow::{Result, ensure};
use ledgerline_model::GroupId;
use ledgerline_sim::{Setup, Shape, Time, clients::ops, ms};

use crate::Script;

const GROUP: GroupId = GroupId(1);

impl Script {
    /// How many followers are asked to confirm during a sale, and how long that takes.
    fn confirms_of_a_sale(&mut self, seat: &str) -> Result<(usize, Time)> {
        let (count, began) = (Rc::new(Cell::new(0)), self.now());
        let counting = count.clone();
        self.hold(move |_, it| {
            counting
                .set(counting.get() + usize::from(it.is_within(GROUP) && it.contains("Confirm(")));
            false
        });
        let leader = self.setup.topology.group(GROUP).members[0];
        self.commit_unlogged(leader, vec![ops::take("block", seat, "ann")])?;
        Ok((count.get(), self.now() - began))
    }
}

#[test]
fn twelve_do_without_the_round_until_the_leaders_own_disk_is_needed() -> Result<()> {
    let shape = Shape { coordinators: 12, replicas: 12, ..Shape::default() };
    let mut script = Script::with(Setup::steady(shape));
    script.run_for(ms(1_000));
    let (confirms, _) = script.confirms_of_a_sale("1")?;
    ensure!(confirms == 0, "{confirms} followers are asked");
    script.run_for(ms(10));

    let members = script.setup.topology.group(GROUP).members;
    members[4..9].iter().for_each(|&it| script.cluster.pause(it));
    for (seat, within) in [("2", ms(80)), ("3", ms(10))] {
        let (confirms, took) = script.confirms_of_a_sale(seat)?;
        ensure!(confirms > 0 && took < within, "{confirms} are asked, and it takes {took:?}");
    }
    Ok(())
}
