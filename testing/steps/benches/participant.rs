//! What a shard leader's steps cost as versions, holders, waiters and keys grow a thousandfold.
//!
//! Run it with `cargo bench -p ledgerline-steps --bench participant`. The figures are the CPU time of the leader's
//! turns, without sockets or the encoding of messages. Each is the least of three runs.

use ledgerline_steps::participant::scenes;

fn main() {
    println!("| µs for each step / longest turn in ms | least N | N | 10 N | 100 N | 1,000 N |");
    println!("|---|--:|--:|--:|--:|--:|");
    for scene in scenes::ALL {
        print!("| {} | {} |", scene.name, scene.least);
        for factor in [1, 10, 100, 1_000] {
            let runs = [(); 3].map(|()| (scene.play)(scene.least * factor));
            let step = runs.iter().map(|(cost, steps)| cost.cpu / *steps as u32).min();
            let turn = runs.iter().map(|(cost, _)| cost.longest_turn).min();
            let [step, turn] = [step, turn].map(|it| it.unwrap_or_default().as_secs_f64());
            print!(" {:.1} / {:.1} |", step * 1e6, turn * 1e3);
        }
        println!();
    }
}
