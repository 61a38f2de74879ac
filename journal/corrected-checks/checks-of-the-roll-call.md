# Checks of the roll call

A model that wrote none of these changes reviewed them, and found each as strict as before. See [the review](#review).

| check | why it was wrong | now |
|---|---|---|
| `late-word-clears-a-restored-group.py` | It reached no verdict. The payments' store had [a tally](../tallies.md) of the sale, so the old decision group rightly halted, and the late word was never tried. | The other two stores are down from the sale until the power cut, so only the seats know of it. The control, the verdict and the waits are the same. |
| The plant `roll-call-ignores-a-replica-that-is-ahead` | The rule was written twice, and the plant removed one copy. A tally would have hidden it too. | The rule is written once, and the plant removes it. Its story is also told without tallies, with the same assertions. |
| The plant `roll-call-not-awaited` | Its story reboots a majority, which waits without limit whatever its patience. | The edit is the same, and that story still runs. A new one catches it, in which old disks show no reboot. |
| `forgotten::a_store_that_keeps_naming_later_terms_deposes_each_coordinator_only_once`, and its twin | The liar added to the last term that had served. An odd group's leader [now waits for its answer](../bugs/unseen-snapshot.md#a-successor-waits-for-the-tallies), so the lie stopped growing, and `late-term-always-believed` survived. | The liar adds to the asker's term, if that is later. The assertions are the same. |

## Review

No assertion was removed or eased, and every earlier story still runs. The three plants are still caught.
The rule that was written twice is the same: `is_contradicted` holds the group up for a replica that is ahead unless it is vouched for, as the other copy did. The liar's term is never lower than it was.
The script of the late word passes on real processes, and still demands that the old group serves before the word comes. It was not run on a build that has its bug.
