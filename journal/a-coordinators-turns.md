# A coordinator's turns

**Problem.** Several of a coordinator's steps grew with its backlog. Every 20 ms it swept all attempts twice and all
calls once. An election anywhere swept them again, and restarted every affected attempt in one turn. Each inquiry
walked a whole feed. After a stall, everything that had been decided went into one log entry, which every replica
applied in one turn. A leader that was busy enough fell silent, and its successor inherited more.

**Decision.** Handling a message takes constant or logarithmic time. Anything longer goes into a queue, and
`crates/coordinator/src/shared/budget.rs` gives each queue a slice of the turn.

| was | is |
|---|---|
| sweeps for timeouts | a heap, with one timer for each call or attempt |
| a sweep at each election | a walk that can be resumed, shared by the elections that come during it |
| an inquiry walks the feed | an index by attempt, and a short queue of questions for each shard |
| one entry for all that is waiting | entries of 4 ms of work each |
| a long feed is dropped by one record | by several |

## Measured

`cargo bench -p ledgerline-steps --bench coordinator` drives three real coordinators on disks in memory, and plays the shards. Each
cell is the microseconds of CPU for one step, and the longest turn in milliseconds: the least of three runs, on a
crowded host. Sockets and the encoding of messages are left out. `testing/steps/tests/turns.rs` checks
the same scenes by counting.

| | N = 45 | 450 | 4,500 | 45,000 |
|---|--:|--:|--:|--:|
| a commit, beside N attempts in flight | 3.13 / 0.68 | 3.14 / 0.71 | 3.79 / 0.88 | 4.41 / 1.34 |
| a commit, beside N in its feed | 3.85 / 0.78 | 3.97 / 0.95 | 3.75 / 1.96 | 4.71 / 2.15 |
| an idle millisecond, beside N attempts | 0.14 / 0.00 | 0.14 / 0.00 | 0.35 / 0.02 | 0.38 / 0.03 |
| an inquiry, into a feed of N | 0.33 / 0.01 | 0.34 / 0.01 | 0.40 / 0.01 | 0.44 / 0.02 |
| N attempts lose their shard's leader | 0.67 / 0.02 | 0.71 / 0.25 | 1.12 / 1.23 | 1.41 / 1.81 |
| N attempts are resent and time out | 17.60 / 0.05 | 7.25 / 0.40 | 9.83 / 2.28 | 10.68 / 6.17 |
| N reads are resent and time out | 36.49 / 0.03 | 9.16 / 0.20 | 10.45 / 1.37 | 10.37 / 6.14 |
| a shard logs a feed of N | 0.68 / 0.01 | 0.12 / 0.03 | 0.10 / 0.36 | 0.09 / 3.70 |
| a follower applies N commits | 0.85 / 0.02 | 0.44 / 0.14 | 0.42 / 0.96 | 0.52 / 3.07 |
| a new leader inherits a feed of N | 105.10 / 0.04 | 170.56 / 0.14 | 1206.79 / 1.03 | 4195.80 / 1.44 |

The last row's step is the whole takeover, with the 100 ms that follow it. The rows with timeouts include seconds of idle
turns, which is why a small backlog looks dear.

## Wrong guesses

The first two were found by the simulator's `rush` story, in which work takes time.

- **A fixed slice is enough.** Messages are handled as they come, and each may add to a queue. Under a flood they
  added more in a turn than a slice took out, and requests were not even told that they had timed out: in at least 7 of 69 runs.
  Each queue now gets at least half as much as the turn's messages took.
- **Entries can have a fixed size.** Only three are under way at a time, so a leader with long turns logged about
  twenty a second, and fell ever further behind. An entry may now match the work that has arrived since the last.
  It at most doubles each time, so a single stall still makes no large one.
- **A backlog that has stopped growing can be left to drain in small entries.** Each entry costs a sync, whatever its
  size. In about one `storm` seed in 600, a tiny allowance made entries of one record, 150 a second, and a shard's new
  leader waited over 4.5 s for its fence behind a burst of cancellations. A fence must not overtake commits. An entry
  now takes at least an eighth of the backlog's peak, so no record waits for more than eight. We first allowed 32
  (`3f01f14`), but where each entry had to wait for a checkpoint, those took about 3.5 s. Doubling for as long as there is
  a backlog was not built: it would put half of any backlog into one entry, and so into one turn.

## What is still done in one turn

These are bounded by the size of a queue, not by a slice, and the benchmark does not cover them.

- A checkpoint that cannot wait for a shard encodes that shard's feed, and a replica that starts from it decodes and
  indexes it. The feeds hold 48 MB at most.
- A deposed leader frees its attempts.
