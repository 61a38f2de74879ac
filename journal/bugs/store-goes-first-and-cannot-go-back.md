# A store node that was upgraded first could not go back

**Found by** an independent check of [the oldest version that runs](../the-oldest-version-that-runs.md), on real processes.

**Seen.** c05bddb9 ran a cluster at version 14. One store node was restarted on this build, was refused, and was rolled back. It stayed out, though `status` called its group `all sound` and every host safe to restart.
`upgrade finish`, which its log had advised, failed because that node did not answer.

**Cause.** The start wrote `version-17`. Coordinators refuse a store node that requires a later version than they do, under either build.

**Fix.** A store node whose directory is below 17 first reads the coordinators' hellos. While all that answer are below 17 it changes nothing, does not listen, and logs what to do. So `status` shows it as down.

**Options.** To exit would have broken the route on which the coordinators follow later. To wait for a coordinator at 17, even if none answers, would hang a whole cluster's start that begins with the stores and awaits each. Neither was built.
My first test asked `status` whether the node was back, and passed without the fix.

**Cost.** One connection to each coordinator, at the first start on such a directory, and about a second if one is silent. A store node that reaches no coordinator just then still goes ahead. To bring that one back, upgrade a coordinator.

**Test.** `a_store_node_waits_only_while_all_coordinators_that_answer_are_below_the_oldest_version`. The script is `testing/defects/store-goes-first-and-cannot-go-back.py`.
