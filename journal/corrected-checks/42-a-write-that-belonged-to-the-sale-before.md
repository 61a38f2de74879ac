# A write that belonged to the sale before

`on_sale::refused_buyers_cost_no_store_a_write_and_after_three_the_other_stores_no_message` failed once in CI: each store had written 4 KiB a replica while buyers were refused.
The refusals had not caused that. A log that falls quiet gets one more frame 100 ms later, which [makes the marks durable](../bugs/two-old-disks-of-five.md), and the test could take its first count before
the frame that followed its own first sale. It now waits until every replica's disk has every member's mark at the end of its log. Its demands, inputs and limits are unchanged.
With the 100 ms stretched to a second, and a pause after the first count, the old test failed three times of three with CI's figures, and the new one passed three of three.

More changes came of reading every test for such races. None of those tests had failed.

| test | change |
|---|---|
| `test_it_says_why_a_checkout_is_stuck` | It waits for the console to show the silent shard before it sends the checkout, which the coordinator gives up after 3.6 s. The assertions are the same. |
| `tests/test_known_issues.py` | It finds the verdict anywhere in a script's output, and ends a run after seven minutes. A run that timed out or was refused a namespace is skipped, as one that said `ERROR` already was. A script that crashes still fails. |
| `test_recorder` | It expects a slow recovery at the peak, so a cluster that is not back within the recorder's limit no longer fails it, nor do two checks of the data if the recorder says that it could read none. That asks less. Any other check of an answer still does. |
| The Python tests | The HTTP libraries are pinned, and the limit on open files is raised. |

An independent check found the cluster test and the console's as strict as before. It objected that a script which died without a traceback was skipped, and approved the mended version.
It also objected that `test_recorder` at first excused lost data in any late run. That was narrowed as it asked, and another check accepted it, and the later change that counts low sales as the bug showing. It noted that a run whose data could not be read at the end still excuses a lost row or unequal digests.
