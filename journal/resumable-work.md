# Work that can be paused

**Problem.** A shard's leader has one thread, which also sends Raft's heartbeats. Nothing bounded what
it did between two of them. A costly request, a backlog or a takeover made it fall silent, it was
deposed, and its successor inherited the same work and more.

**Decision.** Everything that can take long keeps its progress in a value, and stops after a *slice*
of about 250 µs. A turn ends after about 2 ms. Work is counted by a meter that code charges as it goes,
not by a clock. Partitions share the thread and the memory fairly.

## How we knew

On `b30e4a1`, as reported to us: one filtered scan or one transaction of patches froze two replicas
for up to 136 s. A takeover with large patches in its feeds took 194 s and 48 terms. The first version
did cap a turn at 512 messages, but one message could cost anything.

## Options

Only the last was built. The others were rejected by argument, and have no figures.

| option | why not |
|---|---|
| Tighter limits on requests | A scan's cost depends on deleted keys, and a replay's on the backlog. Neither is in the request. |
| Heartbeats from another thread | No election, but the shard still serves nobody, and a stuck leader is never replaced. |
| Long requests on worker threads | The table and the lock table would need locks or copies, which every checkout would pay for. |
| `async` functions as the saved state | They read best, but hold a borrow of the table across each pause, while commits must change it. |
| A clock to end slices | The simulator could not repeat a run. |
| **Explicit state, and a meter** | A store type no longer loops over rows: it names them, and the shard reads them. |

## How a pause stays correct

- **A read** needs nothing. It has waited for every commit up to its snapshot, so its answer is fixed. It resumes
  by key, not by position, so flushes and merges do not matter. It fails if its snapshot expires meanwhile.
- **A branch** claims the keys that it has touched when it is paused. Validating them all again at the end would
  have been simpler, but a long branch on a busy key would then never finish.
- **A replay** is a branch without limits. Its results are logged as it goes, so a successor has less to do.

A shard also stops voting when a successor would need over 500 ms to replay what is not in its log. Undecided
branches count too, since all of them may commit.

## Sharing

Requests are grouped by their first partition. Groups take turns by deficit round robin, weighted by the meter. A group
may hold only as much memory as remains free. While a turn is young and its group has no backlog, a request skips all
this, so an ordinary checkout does not pay for it.

## Wrong guesses

An independent review broke the first version (`87677c6`) in these ways, all with legal requests. They were fixed
in `b704c48` and `a340422`. The figures are from a heavily loaded machine.

| we thought | what happened | now |
|---|---|---|
| Long requests can share the thread equally | With 200 clients whose commits took 0.1 s each, **none** committed in 8 s: all reached their deadlines half done. Of 500 readers' requests, 2 were answered. | They run one after another: 247 commits, and 153 answers. |
| Paused branches that collide will sort themselves out | Three branches on two keys blocked each other for the full 2 s. | Only one branch at a time may be paused. |
| One queue for room in the backlog is enough | An import made a small write elsewhere wait 1.95 s. | Heavy branches may fill only a part of it. The small write's longest wait was 0.75 s, and its median 49 ms. |
| A slice should be extended by the cost of a seek | 1,000 scans that found nothing extended it 1,000 times: a turn of 1.26 s, and three elections. | Only the first seek does. |
| Releasing a range wakes its waiters once | The same scan listed 1,000 times, over 3,000 waiters, made a turn of 4 to 8 s. | Ranges are a set. |
| Whoever overtakes a reader changes what it read | Not if they write beyond its page. The reader starved. | Keys beyond the page are ignored. |

Two of those fixes were wrong in their turn, which the same review found within minutes:

- **A wrong answer, in `a340422`.** A scan of one key returned `a`, with more to come, because `b` existed. Then `b` was deleted, and a
  deletion of `c` was undecided. We ignored holders beyond `b`, where the page had ended *at the snapshot*, and so committed although
  nothing might be left. The bound is now where the page ends in the newest data. Random seeds had not found this.
- **One slow branch kept the only slot for 2 s,** and long branches of other partitions were all refused. It now gives way after 250 ms of work.

The simulator found one more before that. Giving up a paused branch's claims woke the key's waiters, the branch itself
among them, for ever. Such wake-ups are now put off for up to 10 ms.

## What is left

- **One operation, one commit and one log entry are not divided.** A commit that writes 8 MiB to one shard is applied and
  compressed in one turn each. With 24 clients sending such imports, on a machine with three runnable threads for
  each core, we saw turns of up to a second of wall time, and no election.
- **A scan is linear in the deleted keys that it passes,** until a merge removes them. It is paused like any other, but no
  limit counts those keys, since an answer must not depend on them. A commit based on 1,000 such scans over 40,000 deleted
  keys was refused as `busy` after 2 s, each time.
- **Releasing a range is linear in the keys that have waiters** within it, of which a shard has at most 20,000.
- A read that missed the cache still blocked the thread. It [no longer does](cold-reads.md).
