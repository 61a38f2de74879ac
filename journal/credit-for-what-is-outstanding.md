# Credit for what is really outstanding

**Problem.** In release 0.4, slowness could admit more work, or less for no gain. Room in the feeds was checked after all of a commit's work, a shard's window did not see its backlog, and the clients' windows took a slow disk for a queue.

The real runs here had data in memory and eight cores of a machine with three to six times as many busy threads as cores. The same build's capacity varied by a factor of two between runs, so only large differences count. Only those that say so were audited.
[A patch](credit-for-what-is-outstanding-switches.patch) has the variants.

## Room in the feeds

**Decision** (`crates/coordinator/src/decision/leader/feed_budget.rs`). A commit that would take a shard beyond its room waits in that shard's lane, which counts as shut. It reserves its room as it begins.

- One that waits for a key, or is still under way after 400 ms, gives its reservation up. Otherwise commits that wait for one shard would fill another's feed.
- Admission stops short by 1.5 MB of the 48. That is for those commits, and for claims, whose branches grow once they have their seats.
- A sound shard that is within its share never has its lane shut for room.

| option | verdict |
|---|---|
| Check at admission, and reserve nothing | Argued. Each time a shard logs, a whole window would begin for the room that had come free. |
| Wait for room with the votes in hand | Argued. It wastes no work, but a shard that has stalled would hold keys in the others. |
| Log no abort when the last check fails | Argued. The work is lost either way, and the caller would have no outcome. |

In the simulator, a burst of twice what the feeds hold now commits whole. It had 58 of 120 aborted before. The gain was not timed on real processes.

**What went.** The leader used to begin nothing while two full entries waited for its log. [That never showed a gain of its own](more-load-fewer-sales.md#each-change-by-itself), and the group's own window bounds the same queue. The lanes' hold now serves the feeds.

## A shard's window was blind

One decision group and one shard of `payments`, in the simulator, 32 times too slow. For 8 s a thousand buyers come each second, keep to no window, and wait for one second. Each opens 24 or 48 accounts, pays, and takes a seat.

| variant | 24: heard in time | begun in vain | 48: heard in time | begun in vain |
|---|--:|--:|--:|--:|
| As it was | 2,608 | 3,648 | 1,002 | 6,652 |
| Each late vote shrinks the window, though it was passed over | 2,604 | 3,652 | 1,005 | 6,651 |
| No branch runs at once while the oldest has waited 125 ms | 4,036 | 139 | 831 | 1,269 |
| Both of those | 5,012 | 95 | 1,172 | 986 |
| **No branch runs at once while any waits** | **5,412** | **15** | **2,155** | **281** |

As it was, admission turned nobody away, and 1,680 attempts held seats at a time. Now it is under 320. The smallest window still lets everything through if its answers come at once, which is why shrinking it did nothing.

The last is [the design that had lost](a-backlog-starves-the-payees.md#a-design-that-lost-no-passing-at-all), for what it seemed to cost clients that keep to their windows. **That cost is still not settled.** Commits a second under overload:

| | as it was | no passing |
|---|--:|--:|
| `small` on two cores, separate runs in turns | 20,800, 20,200 | 18,300, 12,900 (short of a core at first) |
| The same, switched every 3 s within one run | 15,900 | 16,500 |
| Twelve coordinators on six cores, likewise | 14,800 | 15,600 |

Single samples there differ by a fifth and more. We kept it because the simulator's collapse is certain, and the loss is not.

A few hundred busy payees still pass each other in their turns. The window does not see that queue, and [the partitions' credit](one-hot-partition.md) bounds it. Giving a shard 62 ms in place of 250 therefore changed nothing: votes still took 200 ms.

| option | verdict |
|---|---|
| An answer frees only its own place | Argued. One hot partition would then shut out its shard's other users, and the simulator demands that a shard which has answered the newest branch is not throttled. |
| The shard says how long each branch waited for its thread | Not built. It needs a new message, but could keep the whole queue in admission, where it holds no keys. |

A branch that a shard sends back as blocked frees only its own place, and does not grow the window. If it was the newest and the window is still shut, it clears the rest as before, since no other answer need come.
Of 1,500 commits for a shard whose log had stalled, sent at 1,000, 5,000 and 20,000 a second, 1,278, 254 and 69 now wait at the shard, where 1,500, 766 and 254 did. So it helps only at high rates: each probe still lets in another window.

## The clients' windows

**Decision** (`crates/protocol/src/window.rs`). They hold what was served in 250 ms, or in 1.75 times a commit's wait for the logs if that is longer. A coordinator counts seven of its own syncs for that, or four and the wait for a tally if it leads.
It averages over half a second, and counts syncs of 80 ms at most. A decision group's own window allows for four such syncs too, since with a parcel its commits then take over its 500 ms.

Twelve coordinators and six shards, offered 14,000 buyers a second, with every sync delayed. One run each.

| a sync takes | before | after |
|---|---|---|
| 40 ms | 6,800 to 12,000 commits a second. 61,000 gave up in 24 s | 13,700. Nobody gave up in 16 s |
| 80 ms | Not run | 13,900 after the first 2 s. Nobody gave up in 16 s |

The first build still opened three groups, and the second kept to two.

Offered 30,000 a second with syncs of 80 ms, that cluster sold about 10,000 once its feeds were full, and none was aborted as busy. We infer that the limit was the two shards of orders, which log one batch of 512 KiB at a time.
The windows then hold a second's work, which is as long as a commit may wait in a lane. So the leaders turned away up to 67,000 calls a second from a client that obeyed. Limiting the windows to the logs' wait and 250 ms did not change that, and was left out.

| option | verdict |
|---|---|
| Add the quickest recent call to the 250 ms | Argued. In a standing queue no call is quick, so the queue would lengthen itself. |
| Try a larger window now and then, and keep it if more is served | Argued. It is one more controller, and the rate varies by more than the gain. |
| 150 or 350 ms in place of 250 | Switched within one overloaded run: 14,100 and 14,300 commits a second, against 14,800. No verdict. |

**A stoppage** no longer empties the windows' memory, since only periods in which something was served are counted. **Halving** a window now takes an excess in four periods of eight, as being crowded does. A client that obeys can exceed its window once, when it shrinks or when a stoppage ends.

We tried to drop the halving. `small` had two cores, and callers that just resend: 9,000 a second, and 60,000 for 6 s. Every audit passed, and the generator ran up to 3.7 s late.

| variant | commits a second while the crowd lasted | gave up, of those who came after the surge |
|---|--:|--:|
| Halved | 18,400, 10,900 | 299, 23,978 |
| Never halved | 9,100 | 52,467 |
| Not halved, but resends fill only half | 14,500, 9,500 | 12,615, 68,373 |

So it stays.

## The surge

`surge.toml` ran once at 0.12 of its rates, with 200,000 accounts, on twelve coordinators and six shards. 70,035 buyers gave up, all but 746 of them by the 56th second. None did from the 64th to the 72nd, which is the last count that we have.
The last phase begins in the 53rd, so at most those of its first second can be among them. The cluster's best rate was not measured, so this does not show that sales stayed at 90% of it. The run's time limit ended it during its second audit.
