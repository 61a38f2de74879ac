# A last look at claims, the SQL guard and traces

A model that wrote none of it read the changes to nodes and clients from `710a353a` to `52f66b37`, and tried some on real processes, on a few cores of a busy machine.
It found three faults and fixed them. No test lost a sale or sold a seat twice. The fixes have had no review.

## Found

| fault | seen | fix |
|---|---|---|
| A lone claim [passed over a free seat](../bugs/claim-misses-a-refund.md) that a later write would leave free. | In 10 of 9,262 claims, all in the two blocks that had such writes. Afterwards in none of 7,770. | `9ada419c` |
| The [SQL guard](../bugs/sql-after-a-rollback-commits-alone.md) misread symbols beyond ASCII in names and dollar quotes, and escapes in a continued string. So a row could commit without its sale, or honest SQL be refused. | Of 41,121 random texts that PostgreSQL ran, each scanner missed 16 to 74 endings, and refused about 125 wrongly. All three now agree with it on all of them. | `5d7979e5` |
| Coordinators of 0.3 reject a `traceparent`, so traced sales would fail during an upgrade. | By reading, and then with the field renamed on the wire | `ebfa9b49` |

The Python, Go, TypeScript and Java clients now send such a commit again without its trace. Against `c05bddb9`, each then committed 201 of 201, half of them traced. Rust's caller still chooses.
To send traces only once the cluster is upgraded would have saved that round trip, but needed a new field in every client.

## Held

**Claims.** Eight lone buyers refunded and claimed at once, and each answer was held against the best run. Two crowds had exactly as many seats as they could hold, so any `none_left` was false.
Half of their holds lapsed after 50 ms. Refunds that abort ran beside both, and in most runs a leader was killed or frozen every few seconds. The same test caught `710a353a` within 15 s.
In all, some 48,000 lone claims and 30,000 of the crowds' were served after the first fix. None got `busy`, and no key stayed locked.
One version of the test saw six `none_left` in the crowd that buys pairs. Writes to free seats were probably splitting its pairs, by the first fault above. It was then given none, so that was not confirmed.

**[A power cut while two losses are healed](../bugs/power-cut-while-healing-two-losses.md),** with 75 MB of orders. A new runtime directory stood for a reboot.

| coordinators | the disk that was harmed | ending |
|---|---|---|
| six, on `710a353a` | The survivor's was emptied. | Both runs waited for an operator. |
| six | The same | All three served within 3 s, with every order. |
| six | One of the three was put back from an old copy. | All four served within 2 s, with every order. |
| three | One was emptied or old. | One served. Four waited, one of them with no move. That is [the known limit](../bugs/rebooted-replica-waits.md) of so small a group. The vouch that `status` offers was not tried. |

With two replicas emptied and no power cut, the shard served again after 1.6 s.

**[The guide's recipes](daily-jobs-from-the-guide.md).** Cancelling an event refunded all 108 card sales once, voided the open hold, refused a new one, and left another event alone. Paying after a sold-out hold gave `False`.
The seat map was right for blocks with no common prefix. A change cost 1.3 ms of CPU at 4,000 seats, and 1.7 ms at 40,000.

## Only read

No fault was found in these: the founder that steps down, the question to a brief leader, the absences that pass with the catalog's lead, the handover of a split, the two rules for flushes, the longer ticks, and the beginning that all groups share.
A claim behind a parked refund ran only in the simulator's scripts. In Java, `ResultSet.getStatement()`, the metadata's connection and `unwrap` lead around the SQL guard, as Go's `Tx.Conn()` does.
