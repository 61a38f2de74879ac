# A burst can take over five seconds to clear

**What you would see.** After a burst of two to four times what a cluster can carry, calls can stay slow for over 5 s.

**What to do.** Leave capacity to spare, and limit how many buyers are let in at once.

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** [The search for collapses](../../docs/testing.md#collapses-cargo-xtask-search) offers a small cluster two to four times what it can carry, for a few seconds, and demands a p99 of 250 ms from five seconds afterwards.
Before the fixes, 31 of 128 seeds failed. After them, on a crowded machine, [10 of 16 did](../runs/fault-tests.md#bursts-and-surges-after-the-fixes-for-overload). On the final nodes, three of the first four did.

**Causes.** [Three were in the Rust client's backlog](../clearing-a-crowd.md), and are fixed. So is a fourth, which kept seed 4 from ever recovering. Its sale is sold out, and a sixth of its buyers have read their balances.
Such a buyer is told that the seat is taken only once that read has been confirmed. But the whole branch was sent for that, with its debit, so buyers with one payer took the account in turn, a round trip each, only to be aborted.
Now, once an operation has failed, the other shards get only their reads, which share a key. A branch with no reads is not sent. The test is `blame::buyers_whose_seat_is_gone_do_not_take_turns_at_the_account_that_they_have_read`.

| seed 4, after the burst | median wait for a key in `payments` | branches that queued | aborted as `busy` | gave up, in the whole run |
|---|--:|--:|--:|--:|
| `d786d35b` | 852 ms | 17,810 | 1,946 | 269 |
| with that fix, and the client's new pace | 41 ms | 607 | 0 | 0 |

We had guessed that the shard would have to tell old calls from new.

**What remains** is too small a margin. These are the seconds until recovery, of which 5 are allowed, in every run since. Each had six cores of a very busy machine, whose disk it shared. Every audit passed.

| seed | `d786d35b` | with a pace that [lost](../clearing-a-crowd.md#allowing-for-the-time-that-a-call-takes) | now |
|--:|---|---|---|
| 1 | | | 0 |
| 2 | 4 | never, never | **6**, 3 |
| 3 | | 3 | 3 |
| 4 | never | 4, 4 | **6** |

In seed 4's last run the fifth and sixth seconds had p99s of 368 and 324 ms. In seed 2's first, reads were slow, and syncs took three times as long as in the others. Neither was traced.

On `ac6ee001`, on quiet cores, the four took 0, 3, 4 and 4 s. That passes, by no more than before.

**Tried.** The fixes for [surges](retries-outlast-the-surge.md) and for [overload that was noticed late](overload-is-noticed-late.md). Side by side on eight seeds, they showed neither a gain nor a loss here.

A fifth cause was that [a paced crowd held its share beside the newcomers'](../first-tries-first.md#clients-that-keep-to-their-windows), so their wait grew with their load, up to the whole 250 ms. That is fixed only for a crowd that cannot be served in time.

The search was run once more, with the Rust client that keeps its window full and with [the changes to admission](../credit-for-what-is-outstanding.md). The machine had three to six times as many busy threads as cores. Seed 1 passed, and the others failed.

| seed | p99 before the burst, ms | in each second after it |
|--:|--:|---|
| 2 | 58 to 74 | 961, 125, 66, 48, 56, 48, 94, 90, **335** |
| 3 | 420 to 528 | 474, 217, 225, 190, 217, 209, 227, **273**, 154 |
| 4 | 121 to 129 | Over 1,500 throughout, and still **2,932** in the ninth. 5,113 who came after the burst gave up |

Seeds 2 and 3 had cleared their crowds within two seconds, and each failed by one later second, which the machine may explain. Seed 4's crowd was more than could be served in ten seconds, and lasted. It was not traced.

**Expected to fail:** `test_search`, in `tests/test_known_issues.py`. It runs the first four seeds, and may pass by luck. A failed audit fails CI.
