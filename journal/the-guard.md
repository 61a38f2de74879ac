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
