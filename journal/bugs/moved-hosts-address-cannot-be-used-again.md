# A new machine could not have the address that another had left

**Found by** an independent check of [the fix for moved hosts](moved-host-keeps-its-old-address.md). Release 0.4 has it too.

**How it showed.** `host add OLD` failed with "is listed twice" until the coordinators were restarted.

**Cause.** The catalog's leader held the new nodes' addresses and zone against the file that it had started with.

**Fix.** It leaves out the nodes that say that they are on another host.

**Tests.** `another_machine_can_have_the_address_that_one_has_left_in_any_zone` in `crates/model`, and [the script](../../testing/defects/moved-hosts-address-cannot-be-used-again.py).

**Cost.** None. A store node that lies about its host can let its own address be given out, and the handshake then tells the two apart.
