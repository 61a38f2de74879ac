//! What a coordinator's steps cost as its backlog grows a thousandfold.
//!
//! Run it with `cargo bench -p ledgerline-steps --bench coordinator`. The figures are the CPU time of one node's
//! turns, without sockets or the encoding of messages. Each is the least of three runs.

use ledgerline_steps::coordinator::scenes;

/// The largest is about as many transactions as a decision group takes on.
const BACKLOGS: [usize; 4] = [45, 450, 4_500, 45_000];

fn main() {
    println!("| µs for each step / longest turn in ms | N = 45 | 450 | 4,500 | 45,000 |");
    println!("|---|--:|--:|--:|--:|");
    for scene in scenes::BESIDE_A_BACKLOG.iter().chain(&scenes::THROUGH_A_BACKLOG) {
        print!("| {} |", scene.name);
        for backlog in BACKLOGS {
            let runs = [(); 3].map(|()| (scene.play)(backlog));
            let step = runs.iter().map(|(cost, steps)| cost.cpu / *steps as u32).min();
            let turn = runs.iter().map(|(cost, _)| cost.longest_turn).min();
            let [step, turn] = [step, turn].map(|it| it.unwrap_or_default().as_secs_f64());
            print!(" {:.2} / {:.2} |", step * 1e6, turn * 1e3);
        }
        println!();
    }
}
