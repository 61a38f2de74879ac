# A store node could fill every coordinator's log

**How it showed.** An independent check greeted a coordinator again and again with a store node's key, each time with another address of 16 KB. The coordinator's log grew by 127 MB in 5 s.

**Cause.** Each new address was logged whole, and so was each disconnection. The core thread writes those lines, so a slow pipe would stall it, and on a shared disk they take the groups' room.

**Fix** (`crates/server/src/network`). A hello with an address of over 260 bytes is refused. Four such lines about a peer are logged at once, and then one in 5 s.

**Tests.** `a_hello_with_an_address_that_no_host_has_is_refused` and `a_peer_that_comes_and_goes_without_end_is_seldom_logged`.

**Cost.** Not every disconnection of a flapping link is logged.

**Checked.** The same check repeated its attack, and the log grew by 266 bytes.
