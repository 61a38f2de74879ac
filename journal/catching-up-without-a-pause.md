# Catching up without a pause

**Problem.** One replica is down, and another is further behind than the log reaches. Raft has the
second copy a snapshot before it acknowledges anything, so the group stood still for as long as its
table was large. Seed 1531 showed it, and the first answer was wrong twice over: the simulator's clock
was stopped during the copy, and the journal said that no protocol avoids the wait.

**Options.**

1. *Keep more log.* It moves the edge, and catching up from a long log is slow too.
2. *Copy faster.* A day of outcomes is tens of gigabytes (an estimate), so no speed is enough.
3. *Acknowledge first, and copy meanwhile.* The replica skips to a recent position and logs what
   follows. It is *hollow* until a checkpoint closes the gap.

**Chosen: 3**, for every replica that needs a table, so that there is one path and every run uses it.
Raft's snapshot is now only a position, and the copy is a matter between any two replicas. Two things
were not obvious.

*Two hollow replicas would leave one table.* B skips while C is down. C returns, is now behind too,
and skips. Then the leader's disk fails: one fault, and everything is gone. So no log is cut, and
nobody skips, beyond what **two** replicas have applied. Each message carries that number. It only
rises, so it does not matter how late a message is, and it needs no record of who is hollow.

*A hollow replica may be the only one that can be elected.* If the leader dies, the last entries are
on the hollow one alone, and the table is on the other. Keeping it out of elections would bring the
wait back. So it stands, serves nobody, sends its log across and hands over.

**What it costs.** While a majority depends on a hollow replica, the log cannot be cut. At 768 MiB
new work is refused, and the rest of a gibibyte is for finishing what was begun. A replica that has
lost its disk also skips, and still counts as lost until it has a table.

**Evidence.** The scripts in `testing/sim/tests/scripted/hollow.rs` hold back every chunk, so they
stand for a table of any size. In the first 3,000 seeds a hollow replica was elected in 116 and
turned to its other peer in 160. One of them failed: see
[the bugs](bugs/bugs-found-by-simulation.md#in-the-repairs).
