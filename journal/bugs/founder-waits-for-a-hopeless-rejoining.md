# A founder waited for a rejoining that could not happen

**Found by** the simulator, in `cold` 5000002000019 on `e007260b`, which missed the five seconds by half a second.

**How it showed.** A shard lost power while one replica was still fetching what its disk had lost. All three came back, and the shard took 3.7 s to get a leader. Only then did another shard's leader get a write, find its disk stalled, and hand over.

**Cause.** The replica that was catching up confirmed neither of its rebooted peers, so only a refounding could help. But the founder saw that all three were there, and first gave them two seconds more to rejoin.

**Fix** (`Muster::wait`). There is no such grace if a majority are suspect beside one that is catching up from a loss.

**Cost.** If they could have rejoined after all, an era is spent needlessly.

**Test.** `muster::tests::rebooted_replicas_do_not_wait_to_rejoin_beside_one_that_needs_a_leader`.
