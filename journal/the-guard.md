# One state machine for a replica's recovery

**The problem.** `Replica` had 57 fields. Eleven were about old disks and resumed machines, and any of its files could change them.
Each caller worked out afresh whether the replica might vote, stand, answer or lend.

**Now** `crates/replica/src/guard` owns those fields, and each peer's word that the group is in use. It takes `Evidence`, returns `Action`s, and answers `may(Act)`.
It reads Raft and the links through a `View`, so the compiler keeps it from changing them. `Replica` has 40 fields.

## Actions that change what the guard sees

The old code went back and forth: it stepped down, and then looked at Raft again. And an envelope tells of its sender's standing, so a question that is sent
before the replica becomes sound differs from one that is sent after.

| option | |
|---|---|
| Give the guard a trait to call | The least work. But it could then do anything at any point, as before |
| Have each caller show the next piece of evidence | Every caller must know which transition follows which |
| **An action, `Resume`, that names the rest of the transition** | Chosen. There are four such rests, and only the guard can make one |

The other two were not built. Whoever adds a transition must keep the rule at `Action::Resume`: nothing checks it.

## What is not an enum

The plan had one enum for the kind of loss: known, exposed or overruled. But a start reads *exposed* from the log and *overruled* from a file, each by itself,
and nothing has shown which combinations cannot occur. They stay flags, as do a broken end, inherited files, a fork and standing back.

The guard also has some questions besides `may`, for the status and for other groups' roll calls.

## Proof and cost

The four commits together were compared with `53b7e7af`, and not one by one. Ten seeds of every story (270 runs) had equal fingerprints. So had 399 of the 1,167 scripts:
those about old disks, rejoining, moves, refounding and elections. The commits were then rebased.

The crate has grown by about 1,000 lines, where the plan guessed at a saving: evidence and actions must be declared and dispatched. The cost in CPU has not been measured on a real cluster.
A message builds about ten views, and allocates only if it leads to an action.

## The same for a decision group

Half of `DecisionReplica`'s 26 fields were about old disks, and the roll call wrote to Raft and the outbox itself.
`crates/coordinator/src/decision/clearance` now owns those 13. It has the guard's shape, and `crates/coordinator/src/decision/old_disks.rs` carries out its actions.
The commit path asks `may_serve` and `may_tell`.

- **Serving is not a state**, as the plan had it. A wait ends by the clock, between turns, and a leader that serves goes on asking. To store it would have changed when
  the first request is taken. The roll call's `Stage` is asking, checking, halted or vouched. It replaces a finding and a flag that could not both be set.
- **`Trust` stays a second enum**, since followers have it too. Both say *vouched*, and always together.
- **A tally that awaits its round stays beside the stage.** It can stand beside any of the four, and merging the two doubts would change their timing.
- **Two actions come back as evidence.** Whether to step down depends on a leap of the count that the same turn may propose (`LookAgain`),
  and a leap of the term takes a draw from the replica's generator (`DrawLeap`).
- **The view holds whole types by shared reference**, where the guard's lists fields. That is shorter and as unable to change them, but says less about what is read.

Eight seeds of every story (216 runs) had the parent's fingerprints. So had 357 scripts: those about old disks, roll calls, tallies, vouching and power cuts.
The crate has grown by about 350 lines. The cost in CPU has not been measured: a turn builds three views, and allocates only for an action.
