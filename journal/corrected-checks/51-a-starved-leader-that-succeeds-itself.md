# A starved leader that succeeds itself

`a_replica_that_was_slow_only_while_it_led_stays_the_next_time` gave its replica no successor, and so demanded [the defect](../bugs/starved-winner-keeps-its-groups.md). It now gives it one that
was outdone, and expects the same. The test beside it names the successor after the replica has stepped down, not before, as a node does at every tick.

An independent check read this, and found it as strict as before.
