# The coordinator names each client's window

**Problem.** Only the Rust client behaved well in an overload, through a *gate* with 14 tuned constants that no other language had. And the gate
was itself the reason for the longest waits. After a stall it let its backlog out 16 calls at a time, so a leader that left within 1.5 s
[cost buyers up to 6.2 s](a-late-leader.md#what-still-fails-the-clients-backlog).

**Decision.** Each coordinator tells each stream how many calls to have out (`crates/protocol/src/window.rs`). The windows together hold what it has lately
answered in 250 ms. A client needs a semaphore. The gate is gone, and the Rust client keeps three small things, each with its own tests:

- a *backlog*, oldest first. Once the oldest has waited for 1.5 s or a caller has left, new calls overtake, and the old ones fill only half of the window ([since changed](clearing-a-crowd.md));
- *repeats*: calls that were turned away take turns, and each that is served lets two more go;
- new ids go to the decision group that has fewest of the client's calls outstanding.

The window is not a target for latency in disguise, or at least not a tight one: [that lost before](admission.md#the-surge-again-and-a-design-that-lost).
Nothing is held back until calls take 250 ms on average. **The price** is that a cluster whose calls always take longer, as with 80 ms between
its machines, gets only 512 calls at a time for each coordinator, and one more for each that has waited half a second.

## Options

| option | verdict |
|---|---|
| Derive the window from admission's own windows | Argued, not built. Those grow until answers take 250 to 500 ms at each step, and know nothing of reads or of the node's own thread. |
| Stop reading the stream, and let HTTP/2 hold the client back | Argued. A `resolve` would wait behind a crowd, and the bytes would be stale by the time they were read. |
| Twice the shortest recent wait, as in BBR | Argued. It needs a phase that drains the queue to measure it, and more constants than it saves. |
| **What was answered in a fixed time** | Kept. |

## Measurements

Each line is one build. *Narrow* is `cargo xtask chaos --shape medium --sick narrow`, and *search* is [the search](searching-for-collapses.md), each on virtual
machines of 8 cores. The variants were environment switches in throwaway builds, so they have no commits, apart from the first.

| variant | narrow: tries over 3 s | search, seeds 1 to 10: no recovery in 5 s |
|---|--:|--:|
| The gate (`80d7315`) | 9 of 63, earlier | 1 |
| A window of at least 2,048, overtaking after 2.5 s, and a pause for each call that is turned away, stretched by the crowd's size | 9 of 18, and in two buyers gave up | 5 |
| At least 512, overtaking after 2 s, half the window for old calls, repeats in turn | 0 of 18, worst 2.5 s | 4 |
| The same, with 125 ms in place of 250 | | 2 |
| 125 ms, overtaking after 1.5 s | | 2 of 9 |
| 250 ms, overtaking after 1.5 s, old calls only while a quarter is taken | 0 of 20, worst 2.2 s | 2 of 9 |
| The same, but old calls have a third of the window to themselves, and admission sheds once a lane's wait has *grown* by 100 ms (`812a4a1`) | 0 of 20, worst 2.2 s | 3 |
| **Old calls only while half is taken, and admission sheds only once a wait runs out** | [final results](runs/fault-tests.md) | |

An independent review showed that a quarter starves old calls wherever a call takes over 62 ms, since new ones alone fill it. With half, that begins at 125 ms, and
**remains a known loss** where the cluster is slow, though [no longer where the client is far](bugs/distant-client-starves-backlog.md). The review also found that callers with short timeouts were served just as they left, and that a `resolve` could queue behind a crowd of repeats.

`812a4a1` then failed after a 10 s outage of one shard, in four runs of four on 8 cores: newcomers' p99 stayed over a second for 15 s or more. Without the rule about a growing wait it
recovered. The rule shed clients that were keeping to their windows, so two controllers were correcting each other. The price of removing it is that clients who ignore
their windows could cause waits of 1.25 s for the first 3 s of an overload, [until that was foreseen](bugs/overload-is-noticed-late.md).

An independent attack found that the first formula, an equal share of the total and of what was free, starved a busy client on an idle cluster. 200 other clients with one call each on a hot
key were enough, and 55% of its commits ended unknown. A window is now never below seven eighths of what its own stream was lately served. Calls that wait for a key also
filled their client's window, and are now added to it.

**Wrong guesses.**

- *That plain oldest-first would do.* It gives the shortest longest wait, and after a burst it makes everybody wait until the last of the crowd is through.
- *That a longer pause is the way to keep a crowd quiet.* The pauses were fixed when a call was turned away, so the crowd slept on for seconds after its shard had come back.
- *That the client alone was at fault.* Admission took the queue that an election leaves for a standing one, and shed newcomers while it drained. And a leader that its followers had deposed for lateness got its group back 4 s later, because behind a narrow link it looks well as a follower. It now rests.

## Large transactions

Beside 16 clients that sent commits of 3.9 MB, all sixteen were in the log or in a shard's window at once. Admission now has one more lane, whose window takes one
transaction of 512 KiB or more at a time. On `small`, on one machine of 8 cores, one run each:

| import | build | imports a second | a small commit's median | its p99 |
|---|---|--:|--:|--:|
| 15 documents | `80d7315` | 50 | 12 ms | 118 ms |
| | one at a time | 46 | 13 | 42 |
| 4,096 keys | `80d7315` | 34 | 7 | 479 |
| | one at a time | 32 | 10 | 32 |

The limit is for each decision group, so with eleven groups one shard can still be sent eleven at once. That was not measured. The lane is shared by all stores: beside a costly import, a commit of 560 KB to another
store took 74 to 80 ms, where it had taken 35.

## Size

The code that controls load (the client's driver, routes and pacing, the windows, admission, forwarding, and the bounds of the gateway and the API's queue) has 1,929 lines without its tests, and 35 constants.
It had 2,066 and 43 on `80d7315`, and 1,738 and 42 on `00268e9`. The simulator does not run the windows: a model beside them does.

The backlog costs a logarithm of its size for each call. The repeats are scanned whole in every sweep, 50 times a second, and only the client's 512 MiB bounds them. We have not measured that at the bound.
