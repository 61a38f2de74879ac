# A backlog starved the payees

**Problem.** After a power cut and a pause at half the peak, [`payments` stayed jammed for 30 s](bugs/buyers-give-up-after-a-pause.md) with 12 cores idle.
Two pauses of every node, of 4 and 3 s and 2 s apart, do the same on 16 cores. The nodes' metrics then showed this, each second:

| | commits | aborted as `busy` | branches that hold keys in `payments` | that wait for a key there |
|---|--:|--:|--:|--:|
| before the pauses | 41,000 | 0 | 150 | 0 |
| in the jam | 28,000 to 45,000 | 9,000 to 15,000 | 35,000 to 51,000 | 170 to 330 |

So thousands of branches a second waited out their 2 s, and not for a key. They waited for the thread.

**Cause.** A leader's thread went to partitions in turn. Every buyer's account is a partition, with one debit. A payee is one too, with thousands of credits.
Once there was any backlog, a round was all the debits and two or three credits for each payee.

1. The other credits were refused as `busy`. Their debits, seats and orders were undone, and their buyers came back with new debits.
2. Admission saw no overload. An answer clears every older attempt from a shard's window, and the newest were debits, which were answered promptly.
3. Nor did the clients. A call leaves its window after half a second, so they sent more.

Each shard was thus kept full by debits whose credits starved on the other. The rule that was to keep one busy partition from slowing the rest took the busiest payees for that partition.

**Decision.** Half of the thread goes to the branch that has waited longest (`crates/participant/src/leader/schedule.rs`). What runs as it arrives counts towards the other half.
While ordinary partitions need under half of the thread, they pass an overloaded one as before. Beyond that, everybody is late alike, so the windows close.

| option | verdict |
|---|---|
| Only the order of arrival | Argued. One costly partition would then slow the whole shard. |
| Seven eighths to the oldest | Argued. The same, as soon as the others need an eighth. |
| Count stuck attempts in the windows | Argued. One key in doubt would shut out a whole shard's sales, and the payees would still go last. |
| Send the credit first and alone | Argued. It wastes no debit, but costs a round trip, and starves the payee all the same. |

**The price.** A partition that floods a shard with branches can now take half of its thread, where it had one share among many.

**A smaller cause.** Branches, holders and closed attempts lay in one ring each, and one that came or went out of order moved all between it and the nearer end.
In the jam, moving and searching them was 13% of the leaders' time. They now lie in rings of 512 at most (`crates/participant/src/sorted_queue.rs`).

## Measured

`medium` with groups of three on 16 cores, with data in memory, the recorder's workload at half the peak, and those two pauses. Seven seconds in nine are lost, so some buyers give up in any case.

| build | commits a second while the crowd lasts | aborted as `busy` each second | gave up |
|---|--:|--:|--:|
| `2e0bedf7`, with 33 coordinators | 28,000 to 57,000 | up to 14,700 | 303,757 |
| `2e0bedf7` | 38,000 to 79,000, and mostly under 46,000 | up to 12,800 | 223,565 |
| half to the oldest, alone | 57,000 to 70,000 | 0 | 71,046 |
| `30009800`, with cached balances and other changes too | 77,000 to 103,000 | 0 | 1,140 |

That is one run each, and only the first was audited. The first and third were paused 3 s later than the others. With the fix, up to 1,500 were still refused in the second after a pause.

The test is the simulator's `floods::a_backlog_of_debits_does_not_starve_their_credits`.

**Wrong guesses.** That one queue outlasted the deadlines: most branches were answered within milliseconds. That an addition costs more with each one pending: escrow was 1% of the profile.
That a refund or a read of the payee began a convoy: almost nobody waited for a key.

## A design that lost: no passing at all

A branch that runs as it arrives still passes the backlog, and its answer clears the window. So admission can stay blind to an overloaded shard, though nobody starves there any more.
With clients that retry over HTTP at twice the capacity, one run had 9,000 transactions waiting for `payments`, and half of all attempts ran out of time.
A patch, which [has since been taken](credit-for-what-is-outstanding.md#a-shards-window-was-blind), has every branch queue while any does. `small` on two cores, in turns, without audits:

| at about twice the capacity | `30009800` | with the patch |
|---|--:|--:|
| HTTP: commits a second | 11,956, 11,980, 11,630 | 13,180, 11,893, 11,825 |
| HTTP: buyers who heard of theirs, sampled | 9,000, 7,500, 7,900 | 10,700, 8,800, 9,400 |
| clients that keep their windows: commits a second | 20,475, 20,456, 21,580 | 21,341, 17,901, 16,344 |

Neither build aborted like that here, perhaps because leaders had since begun to cache balances. The patch helps over HTTP, but lost two pairs of three with the usual clients, so it was left out.
More reads were served with it, since they still pass. Having those queue too is the next thing to try.
