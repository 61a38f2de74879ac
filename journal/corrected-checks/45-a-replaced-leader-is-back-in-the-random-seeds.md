# A replaced leader is back in the random seeds

| change | why | as strict? |
|---|---|---|
| A replaced leader that had a write under way comes back at any time, and its clocks may miss the pause. | That case had been left out while it was open, and [is fixed](../bugs/replaced-machine-returns.md#a-leader-that-was-stopped-in-mid-write). | Stricter. |
| `nor_does_one_whose_clocks_have_both_missed_the_pause` is no longer expected to fail, and shares its first steps with two new tests. | The same. | Its steps and its demand are the same. |
| The planted `paused-leader-counts-old-acknowledgments` takes out the new rule. | The old one is gone. | Three tests catch it. |
| The planted `lost-replica-lowers-its-floor` is replaced by `floor-lowered-on-two-answers`. | No test caught it, and it [does no harm](../old-disks.md#the-rule). | The same test catches the new one. Four more are new. |
| The model of old disks claims a generation after the first round, has replicas that copy a table, and lets a replaced machine keep its count. A copy is not a bad disk until the other machine has written. | It asked in three rounds where the code asks in two, and could not show the replaced leader. | It allows more histories, and has a switch for each part. |
