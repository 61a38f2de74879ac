# A timer waits for room while another shard is stopped

**What you would see.** One shard is down for long, and a timer that needs only healthy shards is late. No answer is wrong.

**What to do.** Bring the stopped shard back.

**Open, and not traced.** In seed 1000021 of `upgrade`, `payments-0` waits for an operator. For the whole minute that the checker looks, it finds timers' branches that wait on healthy shards.
The one that it names had waited 1.3 s on `seats-0`, for its decision group's share of the room for heavy branches.

**Likely cause.** Attempts that need the stopped shard are retried, and fill that share, which the simulator shrinks. The checker excuses a wait behind such an attempt's keys, but not behind its room.
So the default share may be large enough, and the fault the checker's. Neither has been shown, and it has not been tried on c05bddb9.

**Expected to fail:** `a_timer_fires_though_another_stores_shard_has_stopped`, in `testing/sim/tests/seeds.rs`.
