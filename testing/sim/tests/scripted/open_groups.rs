//! Slowness adds no work: the number of decision groups that take new ids stays as it is.

use anyhow::{Result, bail, ensure};
use ledgerline_model::NodeId;
use ledgerline_protocol::{Request, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::ms;

use crate::Script;

impl Script {
    fn open_groups_by(&mut self, node: NodeId) -> Result<u16> {
        match self.cluster.ask(node, Request::Leaders) {
            Some(Response::Leaders(_, open)) => Ok(open),
            other => bail!("{node} answers {other:?}"),
        }
    }
}

/// The simulator's nodes have no addresses, so they count as one machine.
#[test]
fn a_commit_that_keeps_a_gateway_waiting_opens_no_groups() -> Result<()> {
    let mut script = Script::of_twelve(11);
    let leader = script.setup.topology.decision_groups()[0].members[0];
    let gateway = script.setup.topology.decision_groups()[5].members[0];
    let before = script.open_groups_by(gateway)?;
    let ask = script.led_by(leader, vec![ops::take("block", "1", "ann")]);
    script.cluster.pause(leader);
    script.send(gateway, ask, ms(5_000));
    for _ in 0..20 {
        script.run_for(ms(50));
        let open = script.open_groups_by(gateway)?;
        ensure!(open == before && open < 11, "{open} groups are open, where {before} were");
    }
    script.cluster.resume(leader, ms(0));
    script.finish()
}
