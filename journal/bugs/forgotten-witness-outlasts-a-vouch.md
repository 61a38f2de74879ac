# A replaced machine passed for current after a vouch

**What you would see.** A coordinator's disk is copied to a new machine and vouched for while some shard is down. The old machine then runs again beside a member that missed this. If that shard is by then the only one to answer, later commits are called aborted.

**What to do.** Wipe a machine that you have replaced.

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

## The catalog

**How it showed.** In the same story M and W also served from their old catalog. A read then found the sold seat free, and a revoked token worked again.

**Fix.** Every new leader of the catalog asks every node for the latest term in which a catalog has served (`catalog/short_roll_call.rs`). A leader that serves tells them all, and again every 5 s. A shard also goes by its newest timestamp, which outlasts restarts.
If the log lacks that term, the leader does what it does after a reboot: it waits for every decision group, takes their fences, and moves beyond their timestamps. In this story they are contradicted too, so it waits with them.
The leader waits until a majority of each shard has answered, or 50 ms after one shard's has, or a second. Later answers still count. It needs cluster version 18.

[The model](../../testing/models/vouched_catalog.py) holds in all its 357 states with every node answering, and breaks with each of the first three options here.

| option | verdict |
|---|---|
| No skip in the term after a vouch | One more election gives the old log the same term. |
| Only a term from the leader's own on contradicts it | A reminder of a timestamp carries the old log beyond that term. |
| Nodes remember the term of whoever asks | A contradicted leader hides the true term from its successor. |
| A leap of 2,000 to 4,000, as a decision group makes | Modelled first, and dropped. A vouch is needed only if too few members are in use, and the catalog then [skips 64 terms](restored-catalog-changes-snapshots.md) anyway. Leaps would also outrun the 4,096 terms for which a store is believed. |
| Ask only the decision groups | Not built. One that is contradicted says nothing, like one that is dead, and each failover would wait for their elections. |
| Wait for every shard | Not built. One dead shard would add the whole second to each failover. |

**Wrong guesses.** That the wait would cost only its round trip. Coordinators ask a new leader for timestamps at once, got none, and asked again 250 ms later: `limping::a_leader_that_falls_silent_holds_up_a_commit_for_under_half_a_second` took 576 ms. They now ask again when it says that it serves.
The first draft also held the roll call in the first term, where it can find nothing. Its messages shifted the schedule of every script, and three with little to spare failed: one flood and two on very slow disks. Those were not traced, and pass without it.
`slow_syncs::sales_resume_in_time_after_a_power_cut_with_syncs_of_150_ms` then took 5.4 s in one run. The catalog had opened in time, but the decision group was handed back to its preferred leader during the first sale, which cost 0.9 s. A hand-back between two slow disks now waits 8 s, as a busy leader's does.

**Cost.** In the simulator, with twelve coordinators, from a power cut of the catalog's leader to the next read:

| coordinators dead | every shard up | two shards of three dead |
|--:|--:|--:|
| 1 | 37 ms | 109 ms |
| 5 | 240 ms | 289 ms |

Commits wait for nothing more. A store that lies can hold up each new leader [for 250 ms](one-store-holds-up-the-catalog.md), and can depose each coordinator once, for 4,096 terms.

**Tests.** The scripts in `old_catalog`, and the planted bugs `catalog-asks-no-node`, `catalog-awaits-no-node`, `catalog-judges-by-its-term` and `catalog-believes-a-store-again`.

## While every store was away

**How it showed.** M and W waited a second for the roll call and another for a tally, and then called the sale aborted. Their catalog opened too, so a shard that returned answered reads from before its sales for up to 250 ms.

**Cause.** Outcomes were taken to be owed even while no store can be reached. They are owed only once the stores that they affect can be.

**Fix.** [No outcome is told while every store is away](../tallies.md#no-outcome-while-every-store-is-away), and after a vouch each leader's first tally goes to every shard. So whichever shard M and W reach has counted an outcome that they lack, and halts them.
That holds if two vouches draw the same term too, since a tally names its leader. A new leader's word that an id is undecided waits as an outcome does.

A shard refuses a read of the present whose timestamp is of an earlier term than its newest commit. The gateway takes another, as it does when a snapshot expires, so no message has changed.
To keep the catalog closed until a shard answers was not built: tokens, `status` and the replacing of nodes would then need a store.

**Cost.** A read that is under way across an election of the catalog may be done twice. The rest is [with the tallies](../tallies.md#no-outcome-while-every-store-is-away).

**Tests.** `contradicted::nor_if_every_store_stays_away` and `old_catalog::nor_if_the_stores_return_only_after_the_roll_call` were expected failures. The test after each is new. `old-machine-answers-without-the-stores.py` has the story on real processes, and fails with 0.4.

## What remains

- A shard logs nothing from the vouch until the new history has ended, and every shard that did is silent for the roll call's second. `vouch` records a possible loss when it goes on without a shard that has no majority.
  That is expected to fail: `contradicted::nor_if_the_only_one_to_return_has_been_away_since_before_the_vouch`.
- The old majority tells outcomes [while no store can log](unnoticed-old-majority.md#what-remains), before any has heard from the new one.
- For the catalog: the old majority gets as far as the true one's term, by 65 elections or by a timestamp that was still on its way, while every node that recalls the term is silent.

**No rule closes the first without a wait.** Take a second history, in which M and W are merely killed and started again, A dies, and only that shard is up. It and the group hold the same bytes in both, and in the second the outcomes of its transactions are owed.
So the vouch would have to wait for every shard, and one dead store would stop all sales just when an operator is trying to resume them. [The model](../../testing/models/witnessing_stores.py) holds with that wait, and breaks if one shard is spared.
It was not built. It needs a record in the log that every shard has heard of the leap, and `vouch` would have to stop excusing silent shards.

**Tests.** `contradicted::a_machine_that_was_replaced_under_a_vouch_denies_no_sale`, and `nor_if_every_store_has_restarted_too`, which was an expected failure. In the script the old disk still starts as sound, and its group now answers nobody.

**An independent review**, by argument alone, found that an earlier form of that argument stands if outcomes are owed while every store is away. It did not cover the catalog while stores answer, which led to the roll call above.
