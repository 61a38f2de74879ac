# One hot partition

**Problem.** [On 54 machines](where-the-time-goes.md#pushed-further-1), the hottest payee's shard fell behind, and the whole cluster jammed. Votes had a median of 10 ms and a p99 of 1 or 2 s, and commits were refused as busy.

The simulator does the same. It has one decision group and four shards of seats, on machines that are 32 times too slow. A thousand buyers come each second through one client that keeps to its window.
Two in five want a hundred seats of one block, of which its shard can sell about 150 a second. One whose sale is aborted tries again with a new id after 100 ms.

| second | 1 | 4 | 8 | 11 | 13 |
|---|--:|--:|--:|--:|--:|
| sold in the hot block | 173 | 141 | 138 | 33 | 129 |
| aborted as busy | 0 | 159 | 598 | 312 | 145 |
| sold on other shards, of 450 | 445 | 450 | 447 | 105 | 498 |
| their longest wait, ms | 8 | 17 | 39 | 774 | 1,577 |
| calls under way | 235 | 971 | 1,952 | 2,084 | 3,039 |

**Cause.** Admission turned nobody away in the first ten seconds. A shard lets other partitions pass a busy one, and any answer clears all older attempts from its window. So the queue grew to the 2 s at which a branch is refused.
Each of those attempts held keys on other shards, and a place in the client's window for half a second. Its buyer came back with a new id, which no client can tell from a newcomer. In the end such calls filled the window.
[An earlier page](a-backlog-starves-the-payees.md#a-design-that-lost-no-passing-at-all) saw that admission was blind.

**Decision** (`crates/coordinator/src/decision/leader/admission/partitions.rs`). The leader notes a partition whose votes have taken 250 ms longer than its shard's newest, for 250 ms on end, as CoDel would.
From then on its votes earn the credit for its next branches: a quarter of one if late, and otherwise more than one. A transaction without credit is turned away before it begins, so it keeps its id, and has no outcome.
A branch that runs no risk, such as a credit, now names its first partition in the plan. Nothing new is sent to a shard.

| option | verdict |
|---|---|
| Count overtaken attempts in the shard's window | Argued. Everybody who needs that shard would compete with the hot partition's resends, and each payer's account is on some shard. |
| The shard refuses a branch whose partition has a standing queue | Argued. It must decode the branch to know, so the refusals would take the one thread that is short. |
| A lane for the partition, in which the excess waits | Argued. Its calls would hold their clients' windows again, and the gateway would repeat each twice a second. |
| Turn away while the oldest branch is late | Argued. With ten resends for each place, 250 ms of open door is 2.5 s of queue. |

## Measured

The same scene, where buyers pause for a second before they resend or retry. The simulator is deterministic, so it is one run each.

| in the tenth second | before | after |
|---|--:|--:|
| sold in the hot block | 138 | 140 |
| aborted as busy | 662 | 0 |
| calls under way | 1,943 | 53 |
| longest wait in other blocks of that shard, ms | 223 | 67 |
| longest wait on other shards | 35 | 9 |

The test is `hot_shard::a_hot_block_costs_only_its_own_excess`. It has not been run on real processes.

**What failed: quick resends.** With a pause of 100 ms, the refusals filled the leader's thread from about 6,000 a second on, and sales stopped altogether. That is worse than before, when each try took 2 s. With 250 ms and three buyers in five for the hot block they fell to a sixth.
So a refusal that comes at once needs a budget for retries. The Rust client has one: a window of them in 250 ms. The Go, TypeScript and Java clients began at 5 ms, and now pause for 0.6 to 1.3 s after `CONGESTED`.
For any other client, the API remembers the id in [a filter](first-tries-first.md) for 0.5 to 1 s, and turns its resends away itself, undecoded if they come on a stream. The simulator has no API, so that has only its own test, in `tests::crowds`.
The price is that a commit which meets congestion once waits for at least half a second. Resends for a shard that is away are not held off, so that they follow its return at once, and they can still load the leader.

**A wrong scene.** We first made the shard slow by giving all three of its machines rivals for their cores. Its leadership then went round the three, every 2 to 3 s, and it sold nothing for a second or more each time.
Those machines were 800 times too slow, with turns and replays that were not in proportion, so this was not traced. The other shards lost nothing.

## Overloaded is not away

A read that a busy shard turned away was told that a part of the cluster was "behind or away". So was a commit that found a shard's lane full, and any call that found a gateway's share for its group taken.
They are now told `CONGESTED` if that shard has just answered, or if the gateway knows of a leader that has missed no question. A client of an earlier release takes that for a timeout, and resends as it did.

## Claims are charged twice

A reader noticed that a claim takes credit for its pick and again for its bound branch, while only the vote earns any. So a hot block might stay throttled below its capacity.
In the simulator, 800 claims a second for 32 seats of one block went to a shard that was slowed 32 times, for eight seconds. It sold 292 to 378 a second.
With credit for the pick too, it sold 313 to 365, and the longest call of each later second was 0.8 to 1.7 s, where three seconds had had about 50 ms. That was one run each. The rule stays as it is.
