# Telling an interactive buyer "taken" at once

**Problem.** A buyer reads a seat, somebody else buys it, and the first buyer commits. Both `conflict` and
`condition_failed` are then true, and the API promises `conflict`. So the buyer pauses, reads and commits
again, only to hear that the seat is taken. In `peak.toml` such buyers made up nearly all of the slowest
hundredth of the refused.

**Decision.** A request option, `conditions_first`, lets an operation be blamed even though a read is
stale. The default stays, because an application may have chosen its operations by what it read: it
would be wrong to tell one that picks the first free seat that there is none.

With the option, a shard that finds a stale read goes on to evaluate its operations, only to choose the
reason (`crates/participant/src/branch/evaluation.rs`). And the coordinator aborts on a failed operation at once,
where it would otherwise wait for the other shards to check their reads.

## Options

- *Promise that a failed condition always goes first.* That is the simpler sentence, but a transaction
  that is already doomed would have to queue for held keys and visit every shard. It was not built. The
  option only permits the other answer, and the usual checkout gets it because its seats go first.
- *Only for `if` conditions.* A sold-out counter and an empty account say "no" in the same way, so all
  five reasons that are true of committed data count.
- *Leave it out of the content digest,* like `timeout_ms`. Then a repeat without the option could be given
  an answer that only the option allows. So it is part of the content.

## Measured

`peak.toml` on `small` at 0.03 of its rate for 24 s, with 30% of buyers interactive. The two runs went side
by side, and both audits were clean.

| | bought | told "taken" | told `conflict` |
|---|--:|--:|--:|
| default | 57,983 | 4,630 | 1,578 |
| `--set conditions_first=true` | 58,071 | 4,645 | 472 |

The machine was heavily overloaded by other work, so these runs say nothing about waits. The option
changes an answer and not the speed: a report says when it was used, and any figure with it should be
given without it too.

## Checked

The history checker drops one clause for a transaction with the option, that its reads were still good.
The reason must still have been true of committed data, and nothing changes for other transactions.
The simulator sends such commits beside its usual ones. Random seeds catch both planted mistakes: a
shard that applies the option to everyone, and one that lets a stale transaction commit.
