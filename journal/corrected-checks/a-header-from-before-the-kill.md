# A header from before the kill

`test_new_ids_avoid_a_decision_group_that_is_down` failed once in five runs: the Python client drew an id of the dead group.

The test killed the second group straight after `dev` was ready, and took the header `ledgerline-deciding: 10` to mean that the coordinator had missed it.
But the header is up to 100 ms old, and a coordinator that has just started says the same until it hears of that leader. It then offers both groups for the 1.2 s that it takes to miss one.
In 25 starts, polled every 10 ms, one showed such a header, `01`, for the first 30 ms. The failed run's logs were gone, so its cause is inferred.

**The change.** Before the kill, the test commits through each group, and waits until the header offers both.

**Is it as strict?** Everything after the kill is unchanged.

**Why not change the coordinator?** It could offer a group until it has been silent for a second. One that restarted during an outage would then give out ids that wait for the outage's end.

**An independent check** read the change and found it as strict. The two new commits add to another key than the one whose sum is checked.
It is a little stricter, since the header must now change because of the kill.
