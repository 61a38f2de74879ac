//! What an operator is told about a vouch, or after one.

use ledgerline_model::GroupId;
use ledgerline_sim::ms;

use crate::{C0, C1, C2, SEATS, Script};

const DECISION: GroupId = GroupId(1);

// Known issue: loss-goes-unreported
#[test]
#[should_panic(expected = "no loss is reported")]
fn a_vouch_that_wrongly_said_rebooted_is_reported() {
    let mut script = Script::new();
    script.cluster.crash(C1);
    script.sell_seat("0").unwrap();
    script.run_for(ms(500));
    let backups =
        [C0, C2].map(|it| script.cluster.host(it).drive.state().directory(DECISION).copy());
    let sale = script.sell_seat("1").unwrap();
    script.cluster.has_lost_data = true;
    SEATS.into_iter().chain([C0, C1, C2]).for_each(|node| script.cluster.cut_power(node));
    for (node, files) in [C0, C2].into_iter().zip(backups) {
        script.cluster.swap_files(node, DECISION, files);
    }
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(3_000));
    script.vouch_for_rebooted(&[C0, C1, C2]);
    let leader = script.await_leader(DECISION).unwrap();
    let is_denied = script.denies_no_sale(sale).is_err();
    let losses = script.cluster.replica(leader, DECISION).unwrap().storage.losses;
    assert!(!is_denied || !losses.is_empty(), "the sale is gone, and no loss is reported");
}
