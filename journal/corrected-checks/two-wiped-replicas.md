# Two wiped replicas no longer wait beside a whole one

`faults::two_wiped_replicas_wait_until_an_operator_vouches` restarted every node, wiped two of a shard's three, and demanded a wait. The third was sound, and had every sale.

**Why it was wrong.** That replica [may now found](../a-smaller-failure-is-never-worse.md#who-speaks-for-a-founder), since no absent one could know better. It does not guess: its log must reach all that the feeds have dropped, and no coordinator's disk was harmed.

**The replacements.** In `two_wiped_replicas_are_rebuilt_from_a_third_that_has_every_sale` the same scene must pass the same audit, with no vouch.
In `two_wiped_replicas_wait_beside_a_third_that_has_missed_sales`, to serve would be a guess. That keeps the demands on `status`, on reads and on `bootstrap`.

**Review,** by a model that did not write it. The old demand was wrong, and the first replacement is stricter: the same audit, with no operator. The second waits 5 s for a guess, where the old one waited 3.

But no test was left of the one vouch that needs no flag, although `status` still offers it in the second scene. That test now runs it. The shard must halt and answer no read.
Then the lost disks are put back, with the reboot that [the manual](../../docs/recovery.md#a-majority-have-lost-data) asks for, and the audit must find every sale. It passes.
