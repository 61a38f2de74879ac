# Probes that no routine story can reach

A run of 20,000 routine seeds failed unless it reached every probe. Those four stories have no timers, spares, successions or small disks, so since those were added no such run could pass:
in 13,504 runs sixteen probes were not reached, and in 4,856 later ones seventeen. Nobody had made a run that large meanwhile.

**The change.** Each probe has one owner (`testing/sim/src/probes.rs`).

| owner | probes | it fails |
|---|---|---|
| The routine stories | Any that is not named elsewhere, and so every new one | In 20,000 seeds, as before |
| Another story | 13 | In 2,000 seeds of that story, which demanded none before |
| A script | 7 | Every time that the script does not reach it |

Two probes that the routine stories reached about once in 10,000 runs went to `tangle` and `upheaval`. For the second, the refoundings of a third of that story's seeds now have a guest whose log stalls.
Its four kept seeds are not among those, and no other story has changed.

"A follower that is stuck on a full disk skips" was reached by no story, and by none of the scripts about disks that we tried. It has a new one.

**Is it as strict?** `cargo xtask explore` and the scripts together still fail if any probe is not reached. The routine seeds alone no longer answer for those two.

**An independent check** read the change and found it as strict, provided that the other stories are run with 2,000 seeds each.
A first version drew the stall by chance, which would have changed the kept seeds: all four have refoundings. It now goes by the seed's remainder.
