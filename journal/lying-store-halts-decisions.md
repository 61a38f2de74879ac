# A store that lied could halt every decision group

**How it showed.** The threat model admitted it. A shard that claimed more commits than a decision group had made the group halt, at its next election, for all stores.

**Cause.** That claim is how a group finds that it is on old disks, and it was taken on the shard's word.

**Fix.** A group logs a random key when it is formed, so every backup has it. Each place in a feed goes to the shard with a *seal*: a SipHash of the group, the shard and the place. The shard logs the latest with its progress,
and shows it as a receipt. A claim of more than there is counts only as far as its receipt goes. An honest shard always has one, so a group on old disks is found as before.

A group that is formed anew has another key, and the disks of either history may come back. That takes a reboot of the whole group. So a leader that has not served since one logs that, and each shard is believed
without a receipt until it has once agreed with the group. [That much remains](silent-store-holds-up-rebooted-groups.md). A store that has true receipts from before an accepted loss can also show them again, until the feed has passed them.

**Test.** `lying::a_claim_without_the_groups_own_receipt_halts_nothing`. The other tests in that file, and those in `losses.rs`, show that old disks are still found.

**Cost.** Eight bytes in each finish, and one hash for each branch that commits. Each entry of a shard's log has 9 to 18 more bytes for each group of coordinators. The formats of both logs and of the messages change.

**Tried and dropped.** Asking a majority of the shard, which one team controls. Believing a shard without a receipt only until its first fence: see below.

**Checked.** An independent check formed a group anew, sold seats, and put the first disks back. The first version of this fix ignored the receipts of the other key, and called a paid order aborted. Hence the rule for reboots, and
`a_group_that_is_formed_anew_halts_and_so_does_its_predecessor_if_that_comes_back`. Its attack no longer works.
It named one case that is left: every coordinator is resumed, with its memory, from before the group was formed anew. Such a group used to serve until its next election, and then halt. Now only the shards halt.
