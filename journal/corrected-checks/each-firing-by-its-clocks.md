# Early timers were excused for a whole run

Since `b318d7ae`, the stories `carts` and `upgrade` checked no timer if a majority of clocks had each been put ahead at some time, by however little.

**The change.** The simulator records each clock's error whenever its node reads it. Every firing is checked. It may be early only by as much as a majority were ahead together,
between its setter's call and the firing. A clock counts as ahead for 3 s after it is put right, since its readings linger. The deadline now counts from the setter's first call,
unless the cluster began before version 15.

**Is it as strict?** Where no majority was ahead it allows the majority's real skew, and no longer the greatest that any clock could have.

**Planted violations.** `testing/history/tests/dates.rs` has a timer that fires early while two clocks were ahead one after the other, were ahead only later, or were not ahead by enough.
The old rule excused all three. `testing/planted/timer-counts-from-its-id.toml` restores the old mistake in the nodes.

**An independent check,** by reading, found the old rule too lax and the new one stricter for the stories. Scripted tests gain the excuse of a majority that is ahead, which the promise allows.
The 3 s and the list of voters copy the nodes' own rules, so they would excuse a mistake in those. Since `da709364`, a majority of all coordinators, idle ones included, is an excuse too. That came after the check.
