# A snapshot that nobody present saw go further

**What you would see.** A machine that is resumed from a snapshot of its memory, with no word from its hypervisor, can lose a commit, miss one in a read or sell a seat twice if two majorities of the coordinators share only that machine or nodes that have restarted. A new decision leader notices a lost commit if the store that counted it answers within a second. The resumed leader of a catalog of odd size can repeat a timestamp that no log has yet.

**What to do.** Use six, eight, ten or twelve coordinator replicas. `init` makes six if the hosts and zones allow. Resume a machine only where [the drill](../../docs/recovery.md#a-drill-for-your-hypervisor) has passed, and run nodes there with `--require-generation-id`. Elsewhere, boot a single machine from its disk, or better from an empty one.

One machine is resumed from a snapshot of its memory, [no hypervisor says so](../asking-the-hypervisor.md), and the nodes that it then talks to have no [receipt](brief-snapshot-forgets-a-vote.md) to expose it.
**Mostly fixed. It is open where two majorities of the coordinators share only one member, and in the cases under [what remains](#what-remains).**

This page used to say that no fix is possible. An independent review found that the argument assumed a group of three, and no witness outside it.

## What is fixed

| resumed | how it showed | fix | holds for |
|---|---|---|---|
| A shard's leader | It forgot a vote. It then sold the seat again through another decision group, missed the sale in a read, or refused a seat that had been given back. | Pledges, below. | Any size |
| The same | It had the vote, and forgot the commit, which had left the feed. Its inquiry was told "aborted". | The answer says how much the feed has dropped. A leader that is not so far gives up its term. | Any size |
| The same | It bid farewell, parked a group or sealed the shard without the vote. | [One more pledge](farewell-lacks-a-forgotten-vote.md). | Any size |
| The catalog's leader | It issued lower timestamps again, and a read missed a sale. | Each replica's answer names the newest commit in its node's decision logs, applied or not, and counts only for timestamps above that. | Even groups of all the coordinators. Otherwise, if one who answers has the commit. |
| The same | It repeated a timestamp that no log had yet. Two commits shared one, or a read's was below an earlier read's. | Timestamps leave only once a majority has heard from it since, so their receipts expose it. | Even groups |
| A decision leader | It had a shard undo an attempt, and after the resumption committed it. | An abort waits in the same way. | Even groups |
| A decision group's follower | It forgot a commit, and helped to elect a leader without it. | Two majorities of an even group share another member. | Even groups |
| The same, in an odd group | Nobody outside the group had heard from it. | Once the group has had a bare majority for about a second, each member greets the three nodes of one shard whenever its log grows. Nothing waits for that. | If a greeting arrived, and its receipt comes back before the election. A clock that shows the jump gives it 250 ms. |

The second and the sixth were found by reading, while the first was being fixed, and the fifth by the random runs below. The third needs cluster version 17, and the first, second, fourth and last need 16.

**Pledges** (`crates/protocol/src/pledge.rs`). The votes and refusals of a leader's turn are one link of a hash chain. A decision leader acts on them only once a majority of the catalog's nodes, the *notaries*, have recorded that link, and hold no other chain.
That travels with the request for timestamps, which needs the same majority, so no fault stops a commit that did not before. If a notary cannot tell whether two parts are of one chain, the shard's leader is asked. One that does not know a link gives up its term, and the takeover finds every commit.
A read brings the leader the notaries' latest links, which came with its timestamp.

So a commit's timestamp is now always asked for after its last vote. That let [the three conditions for an earlier one](../timestamps-beside-the-votes.md) go, with the shards' table of refused reads.

**Cost.** One more round trip in every commit, while its keys are held, and in every refusal, while they are not. A refusal needs the catalog, as a commit always has. An abort frees keys one round trip later. With a catalog of even size, each batch of timestamps takes yet another, for reads too.
Followers of a decision group that are in the catalog decode most entries twice. Replies are longer by 4 bytes for each pledge since the last.

**Tests.** `testing/models/pledges.py` holds the rules in groups of three to six, and breaks fifteen near misses. The simulator has `pledges.rs` and `resumed_even.rs`. Three tests of `resumed.rs` were expected failures, and are otherwise unchanged.
Pledges hid ten planted bugs in the older rules, such as fences, from their tests. `unpledged.rs` tells those stories again without pledges.

In 600 random runs with groups of six, some group's leader was resumed under load, and its two lives reached different nodes. Eight broke the order of timestamps, which the decision logs had been thought to cover. With the fifth fix none gave a wrong answer,
and eight [ended without a leader](resumed-leader-leaves-no-leader.md). No real process was resumed.

**Wrong guesses.** The question to a shard's leader first named only the notaries' links. In the model the second life then cleared the first life's vote, so it names the vote's link too.
Reads first brought the links of the latest batch. An independent check saw, by reading, that an earlier one can have later timestamps.
An attempt in doubt first waited for the next batch, and a slow coordinator repeated each batch five times to all twelve. Under overload a key was then held for 3 s, and `floods::overloaded_groups_of_twelve_hold_no_key_for_long` failed.
Now the shard's answer ends the wait, and a batch is repeated no sooner than the last two took.

## A successor waits for the tallies

Every new decision leader asked the shards for their [tallies](../tallies.md), but served meanwhile unless some member had restarted. So it could free a sold seat, and sell it again, before the answer that would have halted it.
In a group of odd size it now waits up to a second for every shard, as the first leader after a start does. If a tally shows the loss, the group halts. An even group needs no wait, and has none.

`testing/models/successors.py` holds this for groups of three to six. It breaks a wait for just one shard, and shows two limits: the shard with the tally is away, or none could log one.
`resumed::nor_if_a_store_that_has_its_tally_answers_within_a_second` sells the seat twice without the wait. No real process was resumed.

The cost, in the simulator, from a leader's crash to its successor's first outcome:

| members | all stores up | one dead | all dead |
|--:|--:|--:|--:|
| 6 | 305 ms | 303 ms | |
| 5 | 296 ms | 1,317 ms | |
| 3 | | 1,300 ms | 2,271 ms |

With all stores dead, the answer then waited its own second for a tally, and [now waits for a store](../tallies.md#no-outcome-while-every-store-is-away). A planned handover waits as an election does.

Two ways to wait less were considered, and not built. To skip the shards that the predecessor had no answer from needs its word, and it is the member that is away.
To stop once one more member than a majority has joined proves nothing, since a follower gives up an entry that it does not know to be replicated.

The wait does nothing for a resumed *leader* that goes on in its term, nor for the catalog, nor for notaries.

## What remains

**Odd groups.** `init` now makes six coordinators, and not five. A group is still odd with under six hosts, with zones that six would depend on, or if an odd number of coordinators or of their hosts is given.
Since [tallies](../tallies.md), the second condition below holds only once no shard has logged one for a second. But a successor waits only a second for the shard that has the tally, so the gap is open if that is away for longer, or is on the same machines.

A and B are a bare majority, and commit a sale. A is cut off, B is resumed from just before the record reached it, and B and C go on without it. A decision leader's aborts have the same gap. So have the catalog's timestamps, and there it is wider: its leader waits for nobody, so it can repeat any that no log has yet.

That is forced if all of these hold:

1. Two majorities share just one machine.
2. The first acknowledges a commit though nothing that it has sent since the record was made has reached anybody else.
3. The second gives outcomes within five seconds without hearing from the rest of the first.
4. Nothing tells a machine that it was resumed and not paused.

For every node but A is then in the state that it would have if the record had never reached B. In that history no machine is harmed, and by 3 the seat must be freed. `resumed.rs` has both histories, and its scripts demand 2 and 3, so no change makes both pass as they are.

The requirements demand 3, and not 2. But to wait for the sale's own stores is not enough. A `resolve` names no stores, so B and C must answer it while any given store is away, and would deny the sale. To wait for fixed witnesses would stop outcomes while those are away, against 3.
And three hosts that run everything have nobody else. Waiting for the stores would still keep the seat from being sold again on more hosts. That was not built.

**A former holder can complete such a majority.** C may be a node that has been replaced, and has not heard of that. If B goes back to before the move, with its witness, neither knows of it, whatever the present members have seen.
In `heal` 16022020180 two such nodes formed a second catalog, which issued a timestamp, and the true members then stopped. [The simulator's faults now avoid that](../corrected-checks/a-witness-beside-a-former-holder.md).
`two_holders::a_disk_that_goes_back_with_its_witness_denies_no_sale_beside_a_former_holder` stages it for a decision group, which tells nothing while it reaches no store. That the two elect a leader is an expected failure beside it. It would not help for a former holder to ask a present member before it votes: it does not know that it is one, and B is a present member.

**An independent review**, by argument alone, found that this stands for three hosts that run everything. On more hosts the second assumption fails from version 17: as a rule, some shard has logged a tally before the commit is told.
So a successor [now waits for it](#a-successor-waits-for-the-tallies).

If A returns, B and C [stop](unnoticed-old-majority.md), so that its disk is not overwritten.

**Notaries and receipts are in memory.** If every node that two majorities share has restarted in between, or is on the resumed machine, nothing is left to show. That takes one in an odd group, and two in an even one.
A notary that counted only once it had learnt the chains again could not do so in a bare majority, and the table below has what came of takeovers there.

An empty or old disk counts as such a restart. A follower and a resumed leader can thus both forget an outcome in a group of six, if no shard has its tally. When both rejoin, they take the longer log for their floor, whichever life wrote it.
An outcome [no longer goes without a tally](../tallies.md#no-outcome-while-every-store-is-away) merely because the stores are out of reach. But a tally only halts the group, and does not bring the outcome back. The test keeps the tallies from the shards, so it fails as before.
Expected to fail: `resumed_even::a_group_forgets_no_outcome_if_the_resumed_leader_rejoins_beside_an_empty_disk`.

**By reading, with no test:**

- A leader takes a link on trust once it has made 65,536 more.

**A resumed majority** [stops](resumed-majority-overwrites-a-replica.md) when a replica with the lost commits returns, in all but the two cases on that page.

Expected to fail: `resumed::but_not_if_it_reached_one_that_was_then_resumed_from_a_snapshot` and `pledges::or_of_the_only_one_that_two_majorities_of_five_share`.

## Earlier attempts for a shard's leader

Some other node must learn of the first vote before it counts, and be asked before the second does. So every fix adds a round trip to every commit.

| who could know | verdict |
|---|---|
| A follower, any one | No. One can confirm the first vote, and the other the second. |
| One follower for the whole term | Sound, but each pause or restart of that follower would cost the shard an election and a takeover. Not built. |
| The catalog, through the requests for timestamps | Those leave before the vote. If they waited for it, they would still bring a shard's votes out of order and with gaps, since a dozen leaders send them. Counts cannot tell that from a fork, because a resumed leader counts up again. Hashes can, but only with the whole chain. |
| A majority of the catalog's machines, asked by the shard's leader, with a takeover once most of them have restarted | **Built, and dropped.** It stopped the second sale. But a store that reached one coordinator of three served nothing, nor did any shard after a power cut from which one decision group stayed away. Scripts that demand both failed, and 6 random runs of 1,084 never recovered. |
| A quorum among those and the shard's followers, with no takeover | **Built, timed, and undone.** See below. |
| The catalog's log | The only way that survives restarts and stops no shard. The first sale's decision group and one follower may be away, and the catalog may have restarted, none of which harms a disk. Then only the catalog's disks are common to both sales. That is a second forced write in every commit, through one group. Not built. |

**The fix that was undone.** A leader held its votes, refusals and answers to reads until a quorum had answered a round that was sent after them: both followers and any member of the catalog, or one follower and a majority of the catalog,
or the whole catalog. Any two of those share a node, whose receipt exposes the leader unless it has restarted. It worked. In the simulator an independent check resumed leaders among random cuts, with two earlier kinds of quorum,
and no seat was sold twice in 224 and 218 runs, against 300 of 300 without it.

It was undone because it stopped shards under faults that harm nothing. The scripts of three fixed bugs demand a sale from a leader that reaches neither follower, and only a bare majority of the catalog. `detours::reads_go_round_a_cut_for_as_long_as_it_lasts`
demands answers from one that reaches its followers and a single coordinator. Those two sets of nodes can be disjoint. So a leader could vote before the first, be resumed, and answer before the second:
**no quorum of nodes that answer the leader directly serves in both cases and is safe.** The quorum that was chosen served the second and not the first. It also stopped a shard that lacked one replica and was cut off from most of the catalog, in 56 of 800 random cuts.
With all the coordinators in place of the catalog, crashes alone stopped one, in 2 of about 2,300 random runs.

A prototype was timed at the peak on one machine, in turns with `714682b`, with eleven groups of five, 3 million accounts and phases 0.4 as long. Both bought 81,250 a second, with clean audits. Its figures include the other fixes.

| | `714682b` | the prototype |
|---|--:|--:|
| Median, ms | 41, 33, 24 | 85, 59, 46 |
| p99, bought | 260, 85, 54 | 252, 157, 115 |
| p99, refused | 340, 123, 83 | 377, 247, 182 |
| CPU time of a checkout, µs | 243, 237, 237 | 280, 286, 284 |

Pledges are the third row after all. A chain's last few links do in place of the whole, and the decision leader carries them.
