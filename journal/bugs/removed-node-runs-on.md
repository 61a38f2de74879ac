# A node that was removed while it was down runs on

**Open.** [A check of the operator's commands](../runs/commands-in-sequence.md) found it.

**How it shows.** A dead node is removed. When it returns it keeps its data, and does not exit with 3 as one that was running does.

**Cause.** Coordinators tell a node of its removal only once, as it happens. Afterwards nobody answers it.

**Towards a fix.** Not tried: answer a removed node's hello with the layout.

**Expected to fail:** `test_a_node_that_was_removed_while_it_was_down_exits_when_it_returns` in `tests/test_open_bugs.py`.
