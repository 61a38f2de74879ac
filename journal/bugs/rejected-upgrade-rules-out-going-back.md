# `upgrade finish` was rejected after it had ruled out going back

**Found by** reading the code.

**How it showed.** A node stops while the call is under way. The answer is a rejection, which says that nothing has changed, but the older build no longer starts.

**Cause.** The call first requires the new version, and then waits for every node to note that. It looked for silent nodes in each round, and rejected itself in the later rounds too.

**Fix** (`crates/api/src/http/upgrade.rs`). Once it has acted, it ends with 504, which leaves the outcome open. The command repeats it, and so still names the node. A later call is rejected, since it changes nothing, but says that going back has been ruled out. So does `status`.

**Cost.** None.

**Test.** `upgrades::finishing_is_not_rejected_once_it_has_shut_out_the_old_build`.
