# Two cluster tests that failed after the new commit path

Each change was reviewed by somebody who had not written it, by reading.

| change | why | review |
|---|---|---|
| Refused buyers cost the other stores no message only after each decision group has seen three | [Branches now go at once](../prepare-at-once.md) until a race is noticed. Of a sudden 200, 48 reached the other stores. | **A narrower demand**, and as strict as the design allows. The 200 must still send exactly none, nobody may cause a write, and a scripted test bounds the sudden race. |
| Those buyers now have a new order, and do not repeat the first sale's | The workload was changed after a failure. The order was refused as well as the seat, and only the first refusal of a transaction counts, so sometimes the orders went first. | Legitimate: either store may then go first, and the new input has more to undo. Where two stores both refuse, learning can take five refusals and not three. |
| Filling a disk measures the free room again after `ENOSPC` | The node wrote between the test's measurement and its `fallocate`. | A race in the harness. No demand changed. |
