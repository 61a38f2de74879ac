# A starved leader can hand its group to a machine that leads one already

**Open, with no test.** It costs time, and gives no wrong answer.

**Found by.** [a run of the peak on 54 machines](../runs/separate-machines-after-0.4.md#two-groups-on-one-machine), with the application's own ids, once in two runs.

**How it showed.** One leader's machine lost half of its cores. Its heir led another group, though five coordinators led nothing. With six groups one such machine cannot carry two, so buyers waited up to 9 s until it passed the group on, 8 s later.

**Cause.** Not traced. A leader chooses among the followers that have lately answered it (`crates/node/src/placement/policy.rs`), and a stand-in waits before it spreads its load.

**Ideas.** Script three starved machines in the simulator. Prefer an heir that leads nothing even if its answers were late, or let a stand-in with two busy groups pass one on at once.
