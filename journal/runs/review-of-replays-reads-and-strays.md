# A review of the fixes for replays, empty reads and stray files

A model that wrote none of them read 6e168b9c, 4a5db4ef, 5ebac8b6, 4d82cc17, c3b13f7e, 7e515258, cf98de85, a277d5b7 and 8b88c4cd, and ran real clusters of those and of `c05bddb9`.

| tried | found |
|---|---|
| Programs that `c05bddb9` serves, against the new 400s | [Two were rejected](../bugs/wrong-question-finds-nothing.md), inside `transact` too, and one read took over 50 times as long. Mended: the answer is as before, with a warning. |
| What a further read tells its caller | Nothing, by reading: it is of the same partition or account, and permissions go by those. |
| A store in 2, 7 and 64 parts, a row at a time | No part rejects its own cursor. |
| The steps after a mass deletion, without `--for-replay` | The audit passed, in one run. |
| The last step as `c05bddb9` has it | By reading, it [misses postponed timers](../bugs/resent-cart-drops-its-changes.md). `send` now warns of each. |
| A stranger's log among damaged files, and an old run on a short disk | [Both are deleted](../bugs/stray-files-are-still-deleted.md). They have expected failures again. |
| Whether the root token's pins pass for ownerless | No, by reading: it has an application of its own. |
| The mirror and the shop | Nothing, by reading alone. |

The tests of the ownerless pin, of a restore's marked runs and of four marks on undone lines fail on `c05bddb9`, as they should.
Those of a late `upgrade finish` and of unmarked `damaged-*` files fail when their fixes are switched off.

Not tried: a half-upgraded cluster, `testing/promises`, the benchmark's audit and the earlier clients. Their reads get the earlier answers again, with one more field.
