# Earlier commands get `nodes-ca.crt` in the drill

**What changed.** `testing/drills/earlier-clients.sh` gives the earlier release's commands `nodes-ca.crt` in place of `ca.crt`. Its Rust and Python clients keep `ca.crt`.

**Why.** Since [store nodes have their own authority](../bugs/store-node-poses-as-coordinator.md), 372662da's `status` with `LEDGERLINE_CA=ca.crt` said that no store node answered, on a cluster whose keys this build had made.
That fix means `ca.crt` not to vouch for them, and the earlier command trusts nothing else. So the changelog now has the step, and the drill takes it.

**Is it as strict?** No: it now takes one more documented step. Keys that 372662da made are not affected.

**Review.** A model that wrote none of it found the old drill right and the new one looser, which it accepted only as a recorded cost of the fix. It asked that commands which call no store node keep `ca.crt`. That has not been done.
