//! The coordinator benchmark's scenes, judged by counts instead of by time.

use ledgerline_protocol::work::MILLISECOND;
use ledgerline_steps::coordinator::scenes;

const LARGE: usize = 45_000;

#[test]
fn a_step_costs_no_more_beside_a_large_backlog() {
    for scene in scenes::BESIDE_A_BACKLOG {
        let [small, large] = [45, LARGE].map(|backlog| (scene.play)(backlog).0.work);
        assert!(large <= 2 * small, "{}: {small}, and then {large}", scene.name);
    }
}

#[test]
fn a_large_backlog_is_worked_off_in_short_turns() {
    for scene in scenes::THROUGH_A_BACKLOG {
        let (cost, _) = (scene.play)(LARGE);
        let is_short = cost.most_work_in_a_turn < 10 * MILLISECOND;
        assert!(is_short && cost.most_output_in_a_turn < LARGE / 4, "{}: {cost:?}", scene.name);
    }
}
