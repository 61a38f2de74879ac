//! Nothing grows without bound: a long run needs no more memory or disk than a short one.

use std::time::Duration;

use anyhow::{Result, ensure};
use ledgerline_history::Ask;
use ledgerline_model::{NodeId, ReadRequest, kv};
use ledgerline_protocol::Tuning;
use ledgerline_sim::clients::ops;
use ledgerline_sim::{Dice, Setup, ms};

use crate::{C0, C1, C2, SEATS, Script, forgetful};

/// A gateway, both kinds of leader, and a follower.
const WATCHED: [NodeId; 4] = [C0, C2, SEATS[0], SEATS[1]];

/// Each watched node's bytes on disk at their peak, and in memory at the end.
fn footprints(duration: Duration) -> [[i64; 2]; 4] {
    let setup = forgetful(1);
    let tuning = Tuning {
        segment_bytes: 64 << 10,
        checkpoint_log_bytes: 256 << 10,
        catch_up_bytes: 16 << 10,
        merge_runs: 2,
        ..setup.tuning
    };
    let (mut script, mut dice) = (Script::with(Setup { tuning, ..setup }), Dice::new(0));
    script.cluster.crash(C1);
    script.cluster.crash(SEATS[2]);
    let mut disks = [0; 4];
    while script.now() < duration {
        let key = dice.u32(..20).to_string();
        let ask = match dice.u32(..8) {
            0 => Ask::Read(ReadRequest { snapshot: None, reads: vec![ops::get("block", &key)] }),
            1 | 2 => script.transaction(vec![ops::take("block", &key, "taken")]),
            3 => script.transaction(vec![ops::kv("block", &key, kv::Change::Delete, None)]),
            _ => script.transaction(vec![ops::add("stock", &key, 1, None, None)]),
        };
        script.send(C0, ask, ms(1_000));
        script.run_for(ms(1));
        for (node, peak) in WATCHED.into_iter().zip(&mut disks) {
            let drive = script.cluster.host(node).drive.state();
            *peak = drive.directories.values().map(|it| it.bytes()).sum::<usize>().max(*peak);
        }
    }
    // What a node held is what its death frees.
    std::array::from_fn(|at| {
        let freed = allocation_counter::measure(|| script.cluster.crash(WATCHED[at]));
        [disks[at] as i64, -freed.bytes_current]
    })
}

#[test]
fn nothing_grows_under_steady_load_with_a_replica_away() -> Result<()> {
    let (short, long) = (footprints(ms(18_000)), footprints(ms(144_000)));
    for (short, long) in short.as_flattened().iter().zip(long.as_flattened()) {
        ensure!(*long <= short * 2, "from {short} bytes to {long} in a run eight times as long");
    }
    Ok(())
}
