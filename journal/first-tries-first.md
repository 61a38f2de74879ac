# First tries first

**Problem.** After a surge, newcomers waited for as long as its crowd lasted, though they alone were well within the capacity. Three bugs had that in common:
[retries-outlast-the-surge](bugs/retries-outlast-the-surge.md), [bursts-clear-slowly](bugs/bursts-clear-slowly.md), and the long tail after [a pause](bugs/buyers-give-up-after-a-pause.md) or a power cut.
A crowd should get only what newcomers leave, and it got a share beside them. That was so in two places.

All real runs here had twelve nodes on one core and the generator on three, on a machine with three to five times as many busy threads as cores. The workload was `peak.toml`'s mix, with data in memory.
The capacity was 5,000 to 7,500 commits a second, and drifted from run to run. Every audit passed.

## Clients that just resend

A crowded node turned away whatever was beyond a stream's window, so a newcomer had the same chance as any of ten resends. Most newcomers thus joined the crowd.

**Decision** (`crates/api/src/channel/refusals.rs`). The node keeps the ids that it has turned away in a Bloom filter, for two to four seconds. Such a commit has only the room that first tries leave, or an eighth of the window.
On a stream its id is read from the first 18 bytes, so it is still not decoded. That holds for HTTP/2's lone calls too, but not for batches, each of which has a window of its own.

| option | verdict |
|---|---|
| Rank ids by their dates | [The first design](admission.md#the-first-design-one-window-and-ids-ranked-by-date). It starves every application that makes its ids with the basket. |
| Clients mark their resends | Argued. The clients that matter here are those that follow no rules. |
| Resends may fill only half of the window | **Lost.** Newcomers' median was 150 ms and not 220, but the cluster sold 12 to 18% less while the crowd lasted. In three pairs 47,579, 55,458 and 54,919 gave up, against 36,370, 34,046 and 41,177. It is the same code, with `limit / 2` in the rule for resends. |

Fifteen clients had 2,000 buyers a second, none interactive, and 17,000 for 4 s. The builds took turns, three runs each.

| | before | first tries first |
|---|--:|--:|
| commits a second in the 10 s after the surge began, about | 6,300, 5,500, 5,400 | 6,500, 5,100, 5,400 |
| median of those who came in the first second after it, ms | 3,149, 4,197, 4,193 | 237, 309, 244 |
| in the sixth | 1,164, 2,105, 2,120 | 215, 222, 205 |
| p99 in the sixth | 4,192, 6,051, 6,217 | 927, 4,206, 3,627 |
| seconds until the p99 was under 250 ms | 10, 11, over 11 | 8, 10, 10 |
| gave up, of those who came after it | 0, 25, 69 | 0, 0, 0 |
| gave up, of those who came in it | 2,409, 9,750, 10,558 | 2,913, 18,480, 14,730 |

The usual median was 40 ms. **So waits are not yet usual within five seconds.** Newcomers stand in the crowd's queue of one window, and over one in a hundred is still turned away, and then waits as a resend.
We infer that those meet a moment's burst on their stream, whose window is under 40 calls here: with three clients, one run had p99s of 422 to 1,526 ms from the second second on.
An allowance for such bursts is the next thing to try.

**The price.** The crowd gets no newcomers' places, and is over two seconds sooner. So more of the surge's own buyers give up.

In the API's model, `tests::crowds::buyers_who_come_after_a_surge_do_not_join_the_crowd_that_is_still_resending` has three times the capacity for 8 s. Its leader stays busy, and nobody who comes from a second after the surge on waits over 200 ms.

## Clients that keep to their windows

The Rust client's [paced crowd](clearing-a-crowd.md#allowing-for-the-time-that-a-call-takes) held a call's usual time and 30 ms, however many new calls were out. By Little's law everybody then waits that long, divided by the part of the capacity that newcomers leave.

**Decision** (`crates/client/src/pace.rs`). A crowd that cannot be served before its calls run out of time only tops the new calls up to that time's worth, and has a fifth of it whatever they hold. Any other crowd keeps its share. In the client's model, the longest wait from 5 to 8 s after a surge of three times the capacity:

| a call takes, ms | newcomers' load | before | after |
|--:|--:|--:|--:|
| 20 | 27%, 53%, 80% | 68, 107, 250 | 50, 50, 111 |
| 80 | the same | 150, 236, 250 | 110, 110, 165 |

The coordinator was fully used in all. One pair of real runs had 3,000 buyers a second, and 18,000 for 6 s. From the sixth to the twelfth second after it, medians fell from 186-334 ms to 88-152, and p99s from 689-1,192 to 188-501, where 40 and 100 were usual.
In the surge 29,748 gave up before, and 29,715 after.

**A version that lost: the same for every crowd.** The model's coordinator is as quick with a short queue as with a long one. Real nodes sold about a fifth less, since their batches were smaller.
With 3,500 buyers a second, every node was killed, lost its witness, and was started 4 s later. In four pairs, 566, 3,262, 4 and 1,125 gave up with that version, against 13, 0, 113 and 23. The surge's pair above was run with it too.

With the rule that was kept, three more pairs had 54,216, 1 and 44,517 give up, against 10, 0 and 28,048. In the three bad runs the generator too ran up to 140 ms late or more, on its own cores, so we infer that the whole machine was slow.
In four further runs of the new build, while the host withheld under 3% of the CPU time, nobody gave up.

[A review](runs/overload-reviewed.md) found that a crowd which could just be saved was taken for hopeless, and raised the bar.

**The price.** A hopeless crowd is served somewhat more slowly. One that can be saved still makes newcomers wait as before, for up to ten seconds after its surge.

**Left as it was.** In both builds the [rescue](clearing-a-crowd.md#rescuing-a-crowd) had the newcomers of the first three seconds wait for up to ten, and 4,061 and 2,540 of them gave up. Without it more would be lost from the crowd, so that is a choice between sales and waits.

## After failures

The simulator had twelve coordinators, four groups and six shards, with 3 ms for a round trip and a light load. A third of the nodes were cut off for 6 s. The longest wait was 390 ms at the cut, and 520 when a group was handed back.
After a power cut, new ids were served from 0.3 s after the start, and old ones after 1.55 s, which is [the listening](bugs/slow-start-skips-the-listening.md). So the elections do not explain the p99 of 2 s on 54 machines.
With eleven groups and busy threads that scene took too long to simulate, so the rest is not traced.
