# A store that lies can halt every decision group

**What you would see.** A store that has been taken over can halt every decision group, by claiming commits or terms that never were. To disbelieve it could call a paid order aborted, so the halt is a choice.

**What to do.** `status` names the shard. Stop its nodes, and [vouch](../../docs/recovery.md) if you know that the group has not gone back.

**Open, and no fix is safe while keys can be replaced.** A fix was built, and was taken out again because it let a paid order be called aborted. The lie costs time, never a right answer.

**How it shows.** A shard claims more commits than a decision group has made. At its next election the group halts, for all stores, and `status` names the shard. A vouch ends that, for as long as that replica leads and the store keeps to its claim.

**Cause.** That claim is how a group finds that it has gone back in time, and it is taken on the shard's word.

**Why no rule can do both.** Take two histories. In one, the group is current and the store lies. In the other, the group was lost and formed anew, its successor made sales in that store, and then the first group came back,
resumed with its memory. The successor need share no secret with the first group, since it exists because everything was lost. So whatever evidence it gave the store, a liar can make the like, by playing the successor.
Other stores are no help: the sales may not have touched them. The group hears the same in both histories. To go on is right in the first, and in the second it answers "aborted" for a paid order. So it must halt in both.

**Nor can it halt in part.** Suppose that it went on with whatever leaves that store alone.

- *A `resolve`* names no store. If the group has no outcome for the id, that may be one of the successor's sales, so it can never say `cancelled`. That alone breaks the five seconds for every store.
- *A commit in other stores* may repeat an id that the successor aborted. Its buyer has then paid under a new id, and would pay again. No store keeps any trace of an abort.
- *A new id* cannot be told from an old one. Its date is a client's, and may be three hours ahead. An id that the server makes is new, but its caller could not resolve it.
- *The store cannot list the ids in question.* It has no record of the aborts, and a liar would list everybody's.

**Nor does evidence that outlives the disks help.** So far the argument assumes that the successor can give a store nothing that the first group can check and a liar cannot make. A signature by a coordinator's key, or a secret that comes with the keys,
would be such a thing, as long as the keys last. But whoever has lost all the coordinators has reason to replace their keys, and [may do so](../../docs/security.md#keys) by having the stores trust a second authority. So take these two histories.

1. The group is current. A store's team makes up an authority and its coordinators' keys, plays the successor, and claims the sales with whatever evidence that gives.
2. The coordinators are given up for lost. Successors get keys of a new authority, which the stores are told to trust too, and make the sales. Then the first coordinators wake, with their memory, keys and cluster file.

The first group has never heard of the second authority, and hears the same bytes in both. So every scheme must choose what to do with evidence that it cannot judge. If it halts, the liar sends such evidence. If it goes on, it calls a paid order aborted in the second history.
Having no evidence at all, as from before a cluster was secured, is the same case. The second history needs no snapshot and no old disk: `testing/defects/successor-with-other-keys.py` plays it on real processes, with coordinators that are only stopped and continued.

Each way round that fails too:

- *The old keys sign the new.* They are lost, which is why there are new ones. The authority's own key is never written down.
- *An honest store refuses to speak to the first group.* Then that group is not told, and goes on, as it must while a shard is down.
- *A second store must bear the claim out.* A successor could announce itself to every shard before it serves. But the other stores may have been cut off and excused by a vouch, or have gone back with the first group, and then deny it in good faith. And while they are silent, the liar is believed.
- *Believing any claim after a reboot or a change of keys.* The first group has had neither.

What would end it is to give up one of two things. One is the replacement of keys: a secret for the life of the cluster, without which no coordinator could ever commit again. The other is this check, for a group that has not rebooted.
The first makes a lost secret fatal and a stolen one permanent, and the second trades a halt for a wrong answer. Neither is done.

**What was tried.**

- *Receipts.* A group logged a random key when it was formed, and sealed each place in a feed with it. A claim counted only as far as its receipt went. An independent check formed a group anew, sold seats, and put the first disks back. They ignored the receipts of the other key, and called a paid order aborted.
- *Believing any claim after a reboot,* until the shard had agreed once. That ended the attack. The same check then pointed out that machines which are resumed with their memory have not rebooted. The test below confirmed it: the group went on through its election, where 714682b halts.
  A store could also show its old receipts again after a loss had been accepted, and a rebooted group [could still be held up](silent-store-holds-up-rebooted-groups.md).
- *Signatures, or a secret that comes with the keys.* A second attempt began with the rule for evidence that cannot be judged, and built no cryptography. A build in which a group that has served disregards such a claim, as it would have to,
  answered `cancelled` for the paid order in that script. The present build halts. Asking a majority of the shard is no use either, since one team controls it.

**Tests.** In `lying.rs`, `a_store_that_claims_commits_which_never_were_halts_no_other` is the expected failure. Any new attempt must pass `a_predecessor_that_is_resumed_with_its_memory_halts_at_its_next_election`, which failed with receipts,
the test after it, in which the other stores go back too, the script above, and `a_group_that_is_formed_anew_halts_and_so_does_its_predecessor_if_that_comes_back`. Before that election a resumed group [notices nothing](unseen-snapshot.md), as on 714682b.

**Checked.** An independent check read the removal of the receipts, ran nothing against it, and found nothing.
Another read the argument about keys, and found no hole, given that keys can be replaced and that the check may not be weakened.
