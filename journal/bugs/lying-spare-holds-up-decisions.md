# An idle spare can stop all sales

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** The coordinators reboot. A spare that has been taken over answers their roll call with a layout that never was. The decision group waits until an operator vouches.

**Cause.** A spare may be the only node that knows of a store which old disks have forgotten, so its word is believed without proof.

**Towards a fix.** [Not built](../a-layout-in-the-catalog.md): coordinators sign each layout.

**Expected to fail:** `open::trust::a_spare_that_claims_a_later_layout_stops_no_sale`.
