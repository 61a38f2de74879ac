# Two faults each took just over five seconds, once

**Open, with no test.** The independent check of the promises saw outcomes take [5.05 s](../runs/promises-after-the-last-fixes.md) after the fault `whole-old:decision`, and one key stay held for [5.2 s](../runs/promises-at-version-14.md) after `power`.

Neither has been traced. The first took 4.8 and 3.5 s in later runs, so there is no scene that fails reliably. Runs 21 and 34 of `testing/promises/repeat.sh` have those faults.
