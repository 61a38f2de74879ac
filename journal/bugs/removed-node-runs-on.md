# A node that was removed while it was down ran on

**Fixed.** [A check of the operator's commands](../runs/commands-in-sequence.md) found it.

**How it showed.** A dead node was removed. When it returned it did not exit with 3, as one that was running does.

**Cause.** Coordinators told a node of its removal only once, as it happened. Afterwards nobody answered it.

**Fix.** A coordinator answers a removed node's hello with one note before it hangs up, and the node exits with 3. It is not sent the layout, which is no longer its business.
So it deletes nothing: only a layout can show that its files are not the last of something. The documents go on telling the operator to wipe it.

**Limit.** It must reach a coordinator that it knows, and that still trusts its authority.

**Cost.** One message for each hello of a removed node.

**Test.** `test_a_node_that_was_removed_while_it_was_down_exits_when_it_returns`.
