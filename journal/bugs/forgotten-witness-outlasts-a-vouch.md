# A replaced machine passed for current after a vouch

**Found by** an independent check of suspected losses, on 372662da. **Fixed in part.**

**How it showed.** W was away while M's volume was copied to another machine, so M needed `vouch --rebooted`, which was true. M and A sold a seat. Then A died, and M started on its first machine, whose witness had never been cleared.
M and W called the sale aborted, and the seat was sold again.

**Cause.** Only M's later generation speaks against its first machine. A vouch lets it take that with only A knowing.

**Fix.** Others are told. A decision group's replica that is vouched for leaps 2,000 to 4,000 terms ahead, at random, and every shard's leader hears of each term that serves. A new leader's roll call already asks them for it.
If its log lacks that term, and either has leapt, it is contradicted: it serves nobody until a member that knows better returns, or an operator accepts the loss. No message or file has changed.
A shard needs nothing of the kind: its new leader holds its log against the feeds, and halts.

| option | verdict |
|---|---|
| A witness expires some seconds after its process | The script's node is away for about three. Any limit turns long restarts into reboots, which stop a group while another member is away. |
| `vouch` refuses a disk that has moved | It is the only way on for that operator, who would add the flag. |
| Any later term contradicts a leader | M and W reach the very term that M and A had. |
| A leap of a fixed 1,000 | Built first. An independent check of the fix vouched for W too, which then reached the same term (`missed-vouch-is-forgiven.py`). |
| Judging by the leader's term, and not by its log | Built first too. A deposed leader adopted the shard's term, and the next seemed current (`election-forgets-a-missed-vouch.py`). |
| The contradiction ends once every member follows the leader | Built too, so that a lying store could not stop a whole group. The same check started A on an empty disk, and the sale was denied. |

**Cost.** A store that names a false term 1,500 or more ahead, or any false term after a vouch, now holds a new leader up. Before, that cost an election, though it [could halt the leader with another lie](lying-store-halts-decisions.md).
That is [false-term-holds-up-decisions](false-term-holds-up-decisions.md).

## What remains

- No shard's leader that has heard of the term answers within the roll call's second, because all are down or cut off.
- Two vouches that know nothing of each other reach the same term, about once in 2,000.
- The catalog has no roll call while it is in use. M and W may then [serve from an old one](../a-whole-group-on-old-disks.md).

**No rule within the group can close it.** Take a second history, in which M and W are merely killed and started again, and A dies. Their disks, witnesses and messages are the same in both, and in the second they are promised to go on.
So only a node outside the group can tell the two apart. If the leader waited for such nodes without end, one dead shard would stop every outcome after a plain restart.
That assumes that the first machine keeps its disk and its witness, that neither it nor W hears from the second before A dies, and that a plain restart may take any time. So it rests on no clock, and on nothing that the hypervisor could say.
The shards now log the term, in [a tally](../tallies.md). That covers their restarts, though not their absence.

**Tests.** `contradicted::a_machine_that_was_replaced_under_a_vouch_denies_no_sale`, `nor_if_every_store_has_restarted_too`, which was an expected failure, and `nor_if_every_store_stays_away`, which is one. In the script the old disk still starts as sound, and its group now answers nobody.

**An independent review**, by argument alone, found that the argument stands while every store is away. It does not cover the catalog while stores answer. Left to try: a roll call of limited length by each new leader of the catalog. It has been neither modelled nor built.
