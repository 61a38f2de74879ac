# A false status from a store node crashed `status`

**How it showed.** It was found by reading. A store node that named a group which does not exist made `ledgerline status` abort, just when an operator needs it.

**Cause.** The command looked names up by the numbers that a node gave. Coordinators checked a store's figures before adding them up, but not those numbers, and the command checked neither.

**Fix.** One check, `NodeStatus::could_be_from`, serves both. A status that fails it counts as no answer.

**Test.** `mishaps::status_outlives_a_store_node_that_lies`, in `crates/cli/tests/cluster`. **Cost.** None.

**An independent check** read the change, and found nothing.
