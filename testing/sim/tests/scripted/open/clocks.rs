//! Most of the coordinators' clocks jump together, under running nodes.

use ledgerline_history::Ask;
use ledgerline_model::Answer;
use ledgerline_protocol::Response;
use ledgerline_sim::{clients::ops, ms};

use crate::{C0, C1, C2, LOST_TRACK, Script};

const HOUR_MS: i64 = 3_600_000;

fn step_two_clocks(script: &mut Script, jump_ms: i64) {
    script.run_for(ms(2_000));
    [C1, C2].into_iter().for_each(|node| script.cluster.host(node).clocks.jump_ms = jump_ms);
    script.run_for(ms(5_000));
}

#[test]
fn no_timer_is_early_though_most_clocks_jump_ahead() {
    let mut script = Script::new();
    script.commit(C0, vec![ops::set_timer("ann", "cart", 600_000, vec![], "cart")]).unwrap();
    let is_set = |it: &mut Script| {
        it.read_one(ops::get_timer("ann", "cart")).unwrap() != Answer::Timer(None)
    };
    assert!(is_set(&mut script), "{LOST_TRACK}");
    step_two_clocks(&mut script, HOUR_MS);
    assert!(is_set(&mut script), "a timer of ten minutes has fired after seven seconds");
}

#[test]
fn no_good_id_is_called_invalid_though_most_clocks_jump_back() {
    let mut script = Script::new();
    step_two_clocks(&mut script, -4 * HOUR_MS);
    let id = script.new_id(0);
    let answer = script.call(C0, Ask::Resolve(id), ms(1_000));
    assert!(!matches!(answer, Some(Response::Rejected(_))), "a rightly dated id gets {answer:?}");
}

// Known issue: majority-of-wrong-clocks
#[test]
#[should_panic(expected = "a timer of ten minutes has fired after five seconds")]
fn no_timer_is_early_though_all_restart_under_fast_clocks() {
    let mut script = Script::new();
    script.commit(C0, vec![ops::set_timer("ann", "cart", 600_000, vec![], "cart")]).unwrap();
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.crash(node));
    [C1, C2].into_iter().for_each(|node| script.cluster.host(node).clocks.jump_ms = HOUR_MS);
    script.run_for(ms(100));
    [C0, C1, C2].into_iter().for_each(|node| script.cluster.start(node));
    script.run_for(ms(5_000));
    let is_set = script.read_one(ops::get_timer("ann", "cart")).unwrap() != Answer::Timer(None);
    assert!(is_set, "a timer of ten minutes has fired after five seconds");
}
