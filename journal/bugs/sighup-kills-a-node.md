# SIGHUP killed a node

**How it showed.** A node that was started by hand died when its terminal closed, without handing over. No data was lost.

**Cause.** Nothing handled the signal, and its default is to end the process.

**Fix.** A node ignores SIGHUP, from before it opens its directory. The nodes of `dev` still end with it, since they watch a pipe.

**Test.** `mishaps::nodes_outlive_a_hangup`, in `crates/cli/tests/cluster`. **Cost.** None.

**An independent check** sent the signal from 2 to 50 ms after the start. Only in the first 2 ms, before the node has opened anything, does it still end the process.
