# What the runs on real processes found

The simulator had already shaken the core out when `cargo xtask chaos` first ran. It has not yet seen
a wrong answer. This is what it did find, in the system and in itself.

## In the system

**A digest passed over damage** (`--seed 3 --shape medium`). The run flips a byte on a disk, and
counts that disk as in question until its node has given a digest, which is documented to read
everything. `seats-0b` gave one, and five seconds later stopped on a bad checksum in the very file
that had been damaged. By then the run had left a second replica of the group down, so the shard
waited, rightly, and the five-second bound was missed.

A digest needs only each key's newest value, and the cursor skips blocks that hold nothing but older
ones. An operator who had compared three equal digests would have believed in three good copies. A
digest now checks every run against its hash first.
Test: `disks::a_digest_finds_damage_among_old_versions`, in the simulator's scripts.

Nothing reads cold data unasked, so damage that no read, merge or digest meets stays unnoticed. Until
there is a background scrub, ask each replica for a digest now and then.

**Nobody could list the locks of a leader that was cut off from the coordinators** (`--seed 2`).
`/v1/locks` goes through a coordinator, so it fails just when an operator wants it most. Every node
now answers `/v1/node/locks` itself.

The same run showed a limit that is within the promises, and remains. A shard's leader that reaches
its followers but no coordinator goes on leading. Its old locks clear, because the followers ask for
it, but new transactions on that shard are aborted as `unavailable` until the links return. Meanwhile
they hold keys in other shards, until their deadlines.

## In the checks

Each of these failed a run in which the system had done what it documents. Limits, workload and seed
stayed as they were.

- **A page may end at 1 MiB** (`--seed 1`). The model expected all 48 values of a scan and got 32 of
  32 KB each, with a cursor. It now accepts a short page only if that page has reached the limit, is
  a prefix of the true answer, and has a cursor that skips nothing.
- **The list of locks stops at 1,000** (`--seed 3 --shape medium`, and `--seed 2` above). With more
  new locks than that in the whole cluster the check could not conclude that the old ones were gone,
  and reported 5.49 s. The statuses taken at five seconds showed 1,153 holders and waiters, and no
  holder older than half a second. It now asks each shard's replicas directly, deposed leaders
  included, and accepts a list that was cut short only if what is left out is too young to matter.

## Does it bite?

Two bugs were put into a scratch build by hand, and each failed `--seed 1 --seconds 30`.

| bug | what the run said |
|---|---|
| A new decision leader calls every attempt of an earlier term aborted, even a committed one | `serializable commits`: a later transfer overdrew its account |
| A replica believes whatever disk it finds | a rolled-back coordinator never became sound |

## A limit that no run met

A replica that was too far behind for the log copied a snapshot before it counted towards a majority, so a long run
could have missed the five seconds. [It now counts at once](../catching-up-without-a-pause.md).
