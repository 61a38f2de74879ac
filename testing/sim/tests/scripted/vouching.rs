//! What an operator's word can lose though `vouch --name` asks for no flag. The scripts check what the
//! command looks at, and then give the order that it would give.

use anyhow::{Context, Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::status::{ReplicaStatus, Standing};
use ledgerline_model::{GroupId, NodeId, Outcome, TxnId};
use ledgerline_protocol::{Admin, Response};
use ledgerline_sim::clients::ops;
use ledgerline_sim::cluster::platter::Directory;
use ledgerline_sim::ms;

use crate::{C0, C1, C2, LOST_TRACK, SEATS, Script};

const DECISIONS: GroupId = GroupId(1);

impl Script {
    /// The buyer is told, and the power fails on the only two machines that know. `C1` runs on.
    fn sell_just_before_a_power_cut(&mut self) -> Result<TxnId> {
        self.cut(&[C1], &[C0, C2]);
        self.hold(|(_, to), message| SEATS.contains(&to) && message.contains("Finish("));
        self.commit_unlogged(C2, vec![ops::take("block", "1", "ann")])?;
        [C0, C2].into_iter().for_each(|node| self.cluster.cut_power(node));
        self.run_for(ms(15));
        self.lose_held();
        self.cluster.network.heal();
        self.cluster.has_lost_data = true;
        self.history.contents.keys().next_back().copied().context(LOST_TRACK)
    }

    /// Its status, if it waits with no halt, fork or broken write that would call for a flag.
    fn waiting(&mut self, node: NodeId) -> Result<ReplicaStatus> {
        let status = self.cluster.replica(node, DECISIONS).context(LOST_TRACK)?;
        let needs_a_flag = status.halt().is_some()
            || status.is_contradicted()
            || status.storage.is_forked
            || status.is_torn();
        ensure!(!status.serving && !needs_a_flag, "{LOST_TRACK}: {status:?}");
        Ok(status)
    }

    /// Until `C0` has the word, the group gives no answer.
    fn expect_no_abort_after(&mut self, word: Admin, id: TxnId) {
        let response = self.call(C1, Ask::Resolve(id), ms(1_000));
        assert!(matches!(response, Some(Response::Unavailable(_))), "{LOST_TRACK}");
        self.cluster.admin(C0, word);
        let response = self.call(C1, Ask::Resolve(id), ms(5_000));
        let is_aborted = matches!(response, Some(Response::Decided(Outcome::Aborted { .. })));
        assert!(!is_aborted, "it was acknowledged, and now it is {response:?}");
    }
}

/// The disk was restored, and looks only rebooted. The machine that still has the sale is away.
// Known issue: vouch-needs-no-flag
#[test]
#[should_panic(expected = "it was acknowledged, and now")]
fn a_vouch_without_a_flag_for_a_rebooted_replica_loses_no_sale() {
    let mut script = Script::new();
    let [_, backup, _] = script.back_up(DECISIONS);
    let id = script.sell_just_before_a_power_cut().unwrap();
    script.cluster.swap_files(C0, DECISIONS, backup);
    script.cluster.start(C0);
    script.run_for(ms(3_000));
    let standing = script.waiting(C0).unwrap().standing;
    assert!(matches!(standing, Standing::Suspect { lost: false, .. }), "{LOST_TRACK}");

    script.expect_no_abort_after(Admin::VouchRebooted(DECISIONS), id);
}

/// Both disks that had the sale are missing, and the third replica has not heard of it. Until the
/// word is given, they could still be put back.
// Known issue: vouch-needs-no-flag
#[test]
#[should_panic(expected = "it was acknowledged, and now")]
fn nor_does_one_for_a_lost_replica_while_all_answer() {
    let mut script = Script::new();
    let id = script.sell_just_before_a_power_cut().unwrap();
    for node in [C0, C2] {
        script.cluster.swap_files(node, DECISIONS, Directory::default());
        script.cluster.start(node);
    }
    script.run_for(ms(3_000));
    let [lost, third, _] = [C0, C1, C2].map(|node| script.waiting(node).unwrap());
    let is_intact = !third.storage.has_lost_data && !third.storage.lacks_a_marked_entry;
    let is_lost = matches!(lost.standing, Standing::Suspect { lost: true, .. });
    assert!(is_lost && is_intact, "{LOST_TRACK}");

    script.expect_no_abort_after(Admin::Vouch(DECISIONS), id);
}
