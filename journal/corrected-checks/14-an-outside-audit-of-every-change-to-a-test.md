# An outside audit of every change to a test

An outside audit read every change to a test, checker or benchmark from `b30e4a1` to `00268e9`, and reproduced what it could. **It found no
faked gain and no hidden weakening.** But it found that the five seconds were broken under load, and that CI did not look for that. It also found
this page incomplete. Fourteen changes were said to have been reviewed, and this page and [one other](../limits-in-the-simulator.md#wrong-guesses-about-the-test) record eight.

**These changes have no recorded review from before they were made.** The audit, afterwards, is the only review on record.

| change | was it on this page? | the audit's finding |
|---|---|---|
| `7f6ee31`: the growth test measures memory at another instant, and runs for 152 s | No | Legitimate. The old test fails on the newer code (94 to 270 KB), but was wrong: memory was 81 to 84 KB at eight lengths of run from 18 to 300 s. |
| `b888fb1`: the test of a swamped leader has another load, and a slowdown of 30 for 200 | No | Legitimate. Its first version passes on `b888fb1` and on `00268e9`. |
| `7f29749`: a flipped bit outlives a power loss | [Yes](13-a-flipped-bit-forgotten.md), with no review | Legitimate, from reading it. The simulator was wrong. |
| `7f29749`: a stall that is found after the deadline is excused | The same | **A small weakening.** It only extends the wait for an operator. Seed 735001200610 fails without it, and none of 3,999 fresh runs needed it. |
| `1ccc05b`: CI runs `rush` on 30 fixed seeds only | No, but the testing page said so | **A weakening that hid a breach.** Five of 800 fresh runs failed. The 30 were not hand-picked, but would pass by luck four times in five. |
| Seeds that still failed were left out of `regressions.txt` | No, but the journal named them | **A weakening that hid a breach.** The file claimed every seed that ever failed, and lacked 15, of which at least five still failed. Its test ran neither `slog` nor `rush`. |
| The independent check failed under load, and was repeated on `801a3fe` without the load | No, but the guarantees said so | **A weakening.** That code had no check under load. |
| `23e2338`: `disk_full` is an accepted answer, and no node may exit | No | Legitimate, and stricter. |
| `1d45230`, `6336ebd`: a debug assertion is not metered; CI runs the simulator beside the lints | No | Legitimate. CI still fails if the simulator does. |
| Seven unit tests removed, a script renamed, a few constants moved | No | Legitimate. They went with the code that they tested, and the script demands more. |
| The benchmark's new rule on old locks | No | **Weaker than the promise.** It was off for the whole cluster while any node was dead or copying. |

Of the changes that had been reviewed:

| change | the audit's finding |
|---|---|
| `0a4916a`: a hand-back at the deadline is excused | **A small weakening.** None of 3,999 runs needed it, and its own seed now passed without it. |
| `1ccc05b`: `rush` has shorter queues, and a wider bound on a turn | Legitimate. With full queues 4 of the same 800 runs fail, against 5. The bound was not tested. |
| `cfefd0e`: three corrections of the independent check | Legitimate. |
| Older: a group that waits for an operator is excused | It breaks the promise as first worded, in 268 of 3,999 runs. It was no commoner than on `b30e4a1`. |
| Older: tiny queues leave ids over | No breach seen. It applied to 65 of 3,999 runs, whose check then went on for up to 38 s. |

The history checker, the chaos run and the planted bugs had become stricter, and the benchmark's figures meant what they had before.
