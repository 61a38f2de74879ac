# Does each run that waits for an operator need one?

The simulator excuses a group from the five seconds, and vouches for it, if it has no leader while one of its disks has been harmed and another rebooted. On `714682b` that was 6.5% of the routine runs.

Each such vouch was recorded in 2,164 runs (400 seeds from 777000), with the state of every replica. 142 runs had one, which is 6.6%. By groups:

| groups | the replicas | is an operator needed? |
|---|---|---|
| 216 | A minority has lost data, and all the others have rebooted. | Yes, by [the rule](one-lost-and-one-rebooted.md). The rebooted ones know no more than if the lost were away. |
| 10 | The same, but one is sound, and no majority will vote for it. | Likewise. |
| 2 | The rebooted ones wait for an entry that they heard of, and that only the lost disk had. | Yes. It may have been replicated, on that disk and on one that is now old. |
| 15 | The group had a leader. | No. |

**The last row is fixed.** Those groups were not excused from anything, but the vouch could hide a replica that never rejoins. The simulator now vouches only where there is no leader. In most of them a rebooted replica
[waited for another's copy](bugs/reboot-waits-for-a-copy.md), which it no longer does.

**The first two rows are slack, and not a necessity.** While a majority of the disks are good, those groups could go on by themselves and lose nothing: all have answered, and only a minority is known to be bad. They wait because one more
old disk would lose commits unnoticed, just when people restore backups. `714682b` waited there too, and no case may become less safe.
