# An attempt to break claims

A tester who wrote none of `kv.claim` read the map of seats (`908be1df`, `3c56394a`, `ae0438e2`, `35e45191`), the binding and the decision leader's part, and then ran
a release build of `62fbd677`. The clusters had two or three decision groups and one or two shards of seats, on four cores of a busy machine, at about 500 requests a second.

One rule broke, and was fixed later. Nothing was sold twice or lost.

## A lone buyer can miss seats that were just refunded

The design says that a lone buyer gets exactly the best. To see one get less, with no fault:

1. Start `ledgerline dev --shape groups=2,seats=1,orders=1`. Load `A1` and `A2` as sold, and `B1` and `B2` as free.
2. In one transaction, put `A1` and `A2` back to free and write a document. Wait for `committed`.
3. At once claim two, through any coordinator. Now and then the answer is `B1`, `B2`.

| before the claim | decision groups | got `B1` |
|---|---|---|
| the refund, in a new partition each time | 2 | **18 of 1,500** |
| the refund, in one partition throughout | 2 | **2 of 634** |
| the same | 1 | 0 of 292 |
| the refund, and a read of the partition | 2 | 0 of 600 |
| the refund, and 50 ms | 2 | 0 of 168 |
| a claim that was aborted by its second operation | 2 | 0 of 420 |
| the refund, and a kill of the shard's leader | 2 | 0 of 8 |

The rows with none are too short to rule out a rate like the second's.

The cause is from reading, and was not traced. A client may hear `committed` before the shard has applied the finish. Until then the map has the seats as `written`,
and `SeatMap::prospect` prefers any open run to a better one that is undecided. A read or a put would wait for the intent, but a pick passes over it.
The gap should be wider where the refund's decision leader is in another region.

The seats that are given are still free, adjacent and of the class. If there is no other run the pick waits, so `none_left` stays true.
[The reference](../../docs/api.md#best-available-seats) excepts seats that an "unfinished" transaction is changing, but a caller takes an acknowledged one for finished.
Either it should say that seats freed a moment ago may be passed over, or a pick should wait for an earlier intent that would free a better run. [It now waits](../bugs/claim-misses-a-refund.md).

## What held

The checker recorded every answer, replayed the change feed in a model of its own, and compared the end with an export. Twelve racers shared three blocks of 17 seats,
with refunds, plain puts, deletes, changes of class, holds of 1 to 400 ms, and claims that a later operation aborts. Eight lone buyers each had partitions of their own.

Those had stems that are empty, not ASCII, or hold digits or NUL; 1 to 19 digits; keys of over 64 bytes; rows that interleave or cross a multiple of 64; counters in place of seats; up to 70 classes; and counts up to 32.

Four runs made 55,111 transactions, of which 35,990 were claims. They had these faults in all:

- 5 kills and 7 freezes of a leader of seats, 4 and 3 of a decision leader, and 2 freezes of the leader of orders. A freeze lasted 0.3 to 2.5 s.
- 4 kills of every node, with their witnesses removed as by a reboot.
- A split under load, and 3 restores from backups.

| rule | result |
|---|---|
| Claimed seats are adjacent, and held `from` just before. The answer, the feed, the order and the timer name the same. | Held, beside 1,051 lapses. |
| `none_left` is true at some instant between the commits acknowledged before the request and those sent after its answer. | Held 18,157 times. |
| A lone buyer gets the best. | Held in 7,791 of 7,792. The other came straight after a refund, as above. |
| A resend, a lookup and `resolve` give the same outcome and seats. | Held for 3,594 requests that were sent twice at once, 2,258 later questions, and 730 about commits after a restore. |
| A restored cluster has the same rows, and sells the best of them. | Held, with 138 claims. |
| A half-built map does not give `A60`, `A61` before `A6`, `A7`. | Held with 0, 300, 3,000 and 50,000 rows between `A61` and `A7`. |
| A claim gets neither `condition_failed` nor, at these sizes, `too_large`. | Held. |

The checker reported each of three errors that were put into a record: other seats in an answer, a false `none_left`, and a commit missing from the feed.

## Not tried

- A power cut that drops unsynced writes. The page cache outlived these.
- Old or empty disks, network partitions, regions, groups of twelve, merges, a split with a fault in it, mixed versions, and a restore to an earlier instant or into another shape.
- The 16 MiB limit, and maps that are dropped for lack of memory.
- Batches, gRPC and the clients. Everything went over plain HTTP.
- A freeze of the shard's leader between the refund and the claim. That run was cut off by its own time limit.
