# Why more load meant fewer sales

**Problem.** [On 54 machines](runs/scale.md), commits fell from 294,000 a second to 223,000 when 358,000 were offered. On one machine a surge gave `decide` a p99 of 1 to 2 s, and opened all eleven groups.
The nodes' own figures for those two steps showed where to look:

| offered | `validate`, median | `decide`, median | a sync, median | syncs a second | aborted as `busy` |
|--:|--:|--:|--:|--:|--:|
| 299,000 | 13 ms | 31 ms | 1.2 ms | 6,407 | 0 |
| 358,000 | 16 ms | 246 ms | 1.5 ms | 2,878 | 15,885 |

So the shards and the disks were as quick as before, and the logs took fewer entries, each far more slowly.

**Causes.**

1. **Batches grew over a cliff.** With a backlog, the leader merged its entries, and two full ones are over 1 MiB. Such an entry is only announced, to spare slow links. Each follower fetches it in pieces
   that begin at 64 KiB, and rejects later entries meanwhile. That is five round trips or more for one entry, where three had shared one. So the backlog grew, and kept the entries large. All who waited in it held their keys.
2. **Half of the feeds' room stood empty.** A shard's own share counted only once the common half was full, and by then it had been passed. A commit stays in the feeds for two turns of `decide`, so with the first cause they filled.
   Commits that had all their votes were aborted as `busy`, and came back. On a crowded machine the feeds' fullness is also what opens more groups.

**Decision.**

- An entry takes no more records once it has 896 KiB. Where a sync takes over 20 ms it may be larger in proportion, so that a slow disk still carries 45 MB a second.
- While two such entries wait, the leader begins nothing. The queue is then in admission, where it holds no keys and no room.
- A shard uses its share of the feeds first, and then the common half. The bound on their sum is as before.

| option | verdict |
|---|---|
| Send a large entry whole on a link that has proved quick | Argued. Under overload an acknowledgment is late on any link, so the proof would be missing just when it is needed. |
| Keep the size of the pieces from one entry to the next | Argued. It leaves one entry under way where there were three. |
| Propose several whole entries for one sync | Not built. It would suit slow disks better, but changes a rule of the replica for every kind of group. |
| Larger feeds | A checkpoint must fit in one message. |

## Each change by itself

One group of three and six shards on nine cores, with data in memory, offered 110,000 buyers a second for 4 s. [A patch](more-load-fewer-sales-switches.patch) switched the changes off. One run each, in this order, on a busy machine. Every audit passed.

| with | commits a second | `decide`, p50 and p99 | seats held, p50 | `busy` | attempts restarted |
|---|--:|--:|--:|--:|--:|
| none | 41,876 | 180, 295 | 197 | 47,509 | 13,757 |
| all three | 42,572 | 25, 45 | 53 | 0 | 7,978 |
| only the bound on an entry | 49,229 | 21, 37 | 49 | 0 | 8,173 |
| only the feeds' room | 45,118 | 23, 37 | 49 | 0 | 7,248 |

The last run did not go over the cliff, though it could have. So a group has two steady states, and one run cannot say that the feeds' room alone keeps it in the good one. An earlier run of `d786d35b` was in the bad one, with a third of
its commits aborted. The rates differ by no more than this machine's noise: the leader's thread is full in all four, and a round trip here is short. Holding admission back showed no gain of its own, since the log kept up. It is for a log that does not.

**Wrong guess.** We had blamed the number of open groups for the long `decide`.

## The surge on one machine: better, and still missed

`surge.toml` on `brambleway`, on 32 quiet cores, with 2 million accounts and phases of 2, 2, 8, 5 and 4 s. The builds took turns, and every audit passed. The later one also has
[the client's new pace](clearing-a-crowd.md), ticks that stretch on a crowded machine, and all else that came between them, so this is not the gain of these changes alone.

| | `bf86b889` | `4e1a7d6d` |
|---|--:|--:|
| commits a second in the surge | 80,251, 133,231, 130,455 | 142,647, 149,244, 151,488 |
| gave up, of those who came in it | 1,179,194, 381,542, 479,320 | 341,336, 208,332, 125,230 |
| `decide`, p99 | 3,670, 1,442, 1,311 | 360, 360, 360 |
| aborted as `busy` | 7,547, 9,588, 11,029 | 0, 0, 0 |
| median in the 5 s after it | 392, 304, 310 | 247, 246, 223 |
| p99 bought then | 9,790, 5,682, 7,657 | 789, 857, 1,000 |
| p99 bought in the next 4 s | 4,298, 620, 425 | 635, 401, 406 |
| p99 bought in the 2 s before it | 302, 28, 33 | 40, 36, 31 |
| elections | 0, 0, 0 | **1**, 0, 0 |

The host withheld some CPU time in the very first run. The election was not traced. Nobody would give up at 157,000 a second. What is full is the cores: the servers used 22 of their 24, at about 150 µs a commit.

## What the API's threads cost

We had thought that decoding a request into two trees of objects was much of their 16 µs. In a profile of streams at twice the capacity, protobuf's functions and the conversions that were not inlined came to about 3% of those threads, checking UTF-8 to 3%,
and the allocator to 5%. Switching threads was 28%. So [a second decoder](what-decoding-costs.md) still does not pay.

Over HTTP, a tenth of their time went to cloning and dropping the handlers' state, which had a dozen counted parts. They are now behind one pointer. That was not timed by itself.

## Twice the capacity: still missed

`small`, with all nodes on two cores of a busy machine and the generator on four. One run each, with clean audits. Commits a second:

| clients | just beyond its capacity | offered twice that | |
|---|--:|--:|--:|
| that keep their windows | 14,449 of 18,000 | 12,725 | 88% |
| 10 a thread that just retry | 11,039 of 18,000 | 7,546 | 68% |
| 4 a thread, over HTTP | 8,252 of 11,000 | 6,931 | 84% |

That is 2.5 to 3.3 times the capacity, and in the last two the generator ran up to 0.7 and 1.8 s late. So small a cluster never reaches the cliff. Its loss is the cost of turning calls away on cores that the stores share:
the API's threads took 15%, 36% and 52% of the nodes' time.

**The five windows remain.** Neither cause was in them, and we saw no way to drop one that could be shown safe without long runs under faults.

## Twice the capacity, again

The same small cluster, after [the payees' starvation](a-backlog-starves-the-payees.md) was mended, and offered twice what it can carry and no more. There were no audits, and the cores' speed varied by a tenth or more.

| clients | at about its capacity | offered twice that |
|---|--:|--:|
| that keep their windows | 20,264 | 21,580 |
| that just retry | 13,263 | 12,667 |
| over HTTP, with four layers around each route | 8,800, 8,512, 8,809 | 9,083, 5,783, 6,448 |
| over HTTP, with one (`d4b49dd4`), in turns with those | 8,954, 8,850, 8,882 | 8,873, 9,058, 6,082 |

So the first two met 90% in one run each, and HTTP does not. Its buyers do worse than its commits: in some seconds under a fifth heard in time. [A part of that is understood](a-backlog-starves-the-payees.md#a-design-that-lost-no-passing-at-all).
One layer took the API's threads from 79, 78 and 82% of a core to 73, 75 and 72, at the lower rate.

**What gained nothing.** For clients that retry, those threads use 60% of a core whether they turn away 60,000 calls a second or 180,000. We guessed that they were woken too often, and [tried these](more-load-fewer-sales-pauses.patch), one run each.

| variant | commits a second | the API's threads, % of a core |
|---|--:|--:|
| as it is, first and last | 12,235, 11,468 | 59, 62 |
| all paused connections resume at the same instant | 11,816 | 60 |
| and go on pausing for 200 ms after an excess | 12,074 | 60 |
| and for 40 ms at a time, with which far fewer buyers heard | 12,288 | 54 |
| each thread naps for 2 ms before it sleeps | 11,365 | 60 |
| one thread for two | 11,890 | 55 |

The cost is in each small message, on its way through the kernel and HTTP/2, and the profile is flat.
