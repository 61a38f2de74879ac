# Full disks and slow merges in the simulator

| change | why | as strict? |
|---|---|---|
| On a disk with a capacity, a job's write that does not fit waits. It used to fail, and end the node. | A server waits. The restart could pass for a recovery, and made a stuck run go on for minutes. | Stricter: a node that stops for lack of room now fails the run. The random stories' full disks still fail the write. |
| `so_it_does_if_it_cannot_punch_holes_in_those_runs` has such a file system from the start, and then writes more rows | It used to lose holes at the instant that it filled, which no file system does. And ballast that is given up would now pass for freed rows. | It has the same history and demands, and one more. It fails without the fix. |
| The expected failure `writes_slow_down_but_do_not_stop_while_merges_are_slow` takes a step every six seconds, not two | With two it now passes on 21 seeds of 24, so it would change with the dice whichever way it was marked. | It makes the same demand, and the bug stays listed as open. A new test shows the part that is fixed. The two seconds have since come back as a second expected failure, which tries up to 100 seeds. |

An independent check agreed with the first two. It accepted the third, and noted that the history with two seconds, which still fails on 3 seeds of 24, now has no test.
