//! The benchmark's scenes, judged by the work that they are charged, which does not depend on the
//! machine. Each scene also checks its answers.

use ledgerline_protocol::Tuning;
use ledgerline_steps::participant::scenes;

#[test]
fn no_step_grows_much_and_no_turn_is_long() {
    for scene in scenes::ALL {
        // The benchmark goes on to a million versions or keys, which would take long here.
        let large = (1_000 * scene.least).min(100_000);
        let [(few, few_steps), (many, many_steps)] = [10 * scene.least, large].map(scene.play);
        let (before, after) = (few.work / few_steps as u64, many.work / many_steps as u64);
        assert!(after <= 3 * before, "{}: {before} ns a step grew to {after}", scene.name);

        let longest = many.most_work_in_a_turn;
        assert!(longest <= 3 * Tuning::default().turn_work, "{}: a turn of {longest}", scene.name);
    }
}
