# An idle spare can stop all sales

**What you would see.** After the coordinators reboot, a spare that has been taken over can stop all sales, by claiming a later layout.

**What to do.** Stop it, and [vouch](../../docs/recovery.md).

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** The coordinators reboot. A spare that has been taken over answers their roll call with a layout that never was. The decision group waits until an operator vouches.

**Cause.** A spare may be the only node that knows of a store which old disks have forgotten, so its word is believed without proof.

**Towards a fix.** [Not built](../a-layout-in-the-catalog.md): coordinators sign each layout.
Nothing less will do. A liar can send all that an honest spare sends, a whole layout included, and the nodes that could confirm either are ones that old disks have never heard of.
So the claim needs a mark that only coordinators can make and that their old disks can check, such as a MAC under a secret from the catalog's first entries. Released clusters have no such secret, so their older disks would still have to believe it.

Without it two histories are alike. In one the spare lies. In the other it was given a shard of an added store, and all the first nodes then went back to older disks. To serve in the second calls that store's sales aborted.

**Expected to fail:** `open::trust::a_spare_that_claims_a_later_layout_stops_no_sale`.
