# A store that lies can halt every decision group

**Open.** A fix was built, and was taken out again because it let a paid order be called aborted. The lie costs time, never a right answer.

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

The argument assumes only that the successor can give a store nothing that the first group can check and a liar cannot make. So the one way out is a secret of the coordinators that outlives their disks: see below.

**What was tried.**

- *Receipts.* A group logged a random key when it was formed, and sealed each place in a feed with it. A claim counted only as far as its receipt went. An independent check formed a group anew, sold seats, and put the first disks back. They ignored the receipts of the other key, and called a paid order aborted.
- *Believing any claim after a reboot,* until the shard had agreed once. That ended the attack. The same check then pointed out that machines which are resumed with their memory have not rebooted. The test below confirmed it: the group went on through its election, where 714682b halts.
  A store could also show its old receipts again after a loss had been accepted, and a rebooted group [could still be held up](silent-store-holds-up-rebooted-groups.md).

**Considered, and not built.** A secret that all coordinators have with their keys, or a signature by a node's key, would outlive the group's disks. That narrows the second history to one in which the keys were also replaced, while the stores still trusted the old ones,
as during a change of authority without a stop. It does not remove it. Asking a majority of the shard is no use, since one team controls it.

**Tests.** In `lying.rs`, `a_store_that_claims_commits_which_never_were_halts_no_other` is the expected failure. Any new attempt must pass `a_predecessor_that_is_resumed_with_its_memory_halts_at_its_next_election`, which failed with receipts,
and `a_group_that_is_formed_anew_halts_and_so_does_its_predecessor_if_that_comes_back`. Before that election a resumed group [notices nothing](unseen-snapshot.md), as on 714682b.

**Checked.** An independent check read the removal of the receipts, ran nothing against it, and found nothing.
