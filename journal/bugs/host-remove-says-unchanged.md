# A refused removal was made after all

**Found by** an independent check of suspected losses.

**How it showed.** `host remove` said "the cluster has not been changed". Seconds later the node lost its replica and deleted its data.

**Cause.** The client tried the next coordinator after 0.75 s, and returned its refusal while the first try was still on a slow link.

**Fix.** A change of the layout goes to one coordinator, which has just shown that it reaches the catalog, as a change of tokens does. It is repeated only after a try has
ended without an outcome, and a refusal of the repeat is reported as "may or may not". The catalog [gives any copy the same refusal](late-copy-removes-a-kept-host.md).

**Cost.** One more request for each change. A coordinator that hangs just after that request costs a whole timeout.

**Test.** `crates/client/tests/orders.rs`.
