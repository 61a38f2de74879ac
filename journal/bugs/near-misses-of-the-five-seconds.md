# Two faults each took just over five seconds, once

**Open, with no test.** The independent check of the promises saw outcomes take [5.05 s](../runs/promises-after-the-last-fixes.md) after the fault `whole-old:decision`, and one key stay held for [5.2 s](../runs/promises-at-version-14.md) after `power`.

**The first is [coordinator-majority-is-not-enough](coordinator-majority-is-not-enough.md).** The fault kills all three members of a group, starts them on old disks, where they rightly refuse to serve, and only then gives them their own.
Nine of twelve coordinators are up throughout, so the checks named `literal` count all of that. From the return of the disks it took 2.0 s. With the default groups the fault takes every coordinator, and that time does not count.

**The second could not be traced,** since its record was not kept. That run overloads the cluster on purpose, and then cuts the power of every node. Its clock starts before they have read their logs, and stops only when another commit has overwritten the key,
which has to pass the same overload. So it is probably [slow-start-at-the-peak](slow-start-at-the-peak.md). Run 34 of `testing/promises/repeat.sh` has the fault, and needs 32 quiet cores. It was not run again.
