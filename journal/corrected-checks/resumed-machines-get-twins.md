# The scripts about resumed machines name their hypervisor

Four helpers in `testing/sim/tests/scripted/resumed.rs` have a new argument, so that an expected failure and its passing twin tell the same story:
`forget_a_vote`, `sells_no_seat_again_through_another_group`, `helps_nobody_to_forget_a_sale` and `sells_after_a_snapshot`. Every existing caller passes
`Silent`, for which `Cluster::thaw` does what it did. In the last, `true` became `Some(Silent)` and `false` became `None`. No assertion, time or seed has changed.

In random stories, the 15% of storms that resumed a machine silently still do, with the same dice. Of the others, 12% now resume one whose hypervisor tells.
Those runs have one fault more than before, and go differently from that moment on.

**An independent check** read the changes and found them as strict. The expected failures keep their messages, and the simulator accepts `Fault::Resumed` only from a process whose id did change.
The new fault falls on about one storm in ten, and so on some seeds of `regressions.txt`, which from that moment no longer repeat the run that failed. Any change to the core has that effect too.
