# Fixed seeds in the merge gate

`.ci/run` drew fresh simulator seeds on every run, and the eight `proptest!` blocks drew fresh cases. So it did two jobs: it judged a change,
and it searched for old bugs. A rare old bug refused whichever change happened to draw its seed, even a change to a document, and the next
run then passed. That invites running a test until it passes, and loses the seed.

| check | before | now |
|---|---|---|
| `storm`, `limits`, `slog` and `cold` | 1,000 fresh seeds | 1,000 from 2,000,000 |
| `rush` | 200 fresh seeds | 200 from 2,000,000 |
| `tangle` | 300 fresh seeds | 300 from 2,000,000 |
| Groups of five, and wider ones | A third and a sixtieth as many again | The same |
| Every seed that ever failed, and those from 1,000,000 | In `cargo xtask test` | The same |
| Property tests | Fresh cases | As many cases, from seed 1 |
| The two chaos tests | Seeds 1 and 5 | The same |
| The search | Only the above | `cargo xtask explore`: 20,000 fresh routine seeds, 2,000 each of `rush` and `tangle`, and fresh cases for the property tests |

The numbers 2,000,000 and 1 were chosen before either was run. The range overlaps neither the tests' seeds nor those of the planted bugs.
If one of its seeds fails, the system is to be fixed, and the range stays.

**As strict?** For one run, yes: no count, limit, workload or checker has changed. A change to the core moves the schedule of most seeds, so
such a change still meets new runs. Over many commits the gate alone is weaker, since commits that leave the core alone no longer add
to the seeds that have been tried. `cargo xtask explore` makes up for that with twenty times the gate's routine seeds, and it also demands
that every probe is reached. But nothing forces anybody to run it.

**Still random.** Tests on real processes never repeat their timing, so their own draws are left unseeded: which calls are impatient in `told.rs` and
`test_clients_under_faults.py`, and which packets a bad link delays or loses. So are the bytes that fill test files.

**An independent check** compared the two versions of `.ci/run`, and agrees on both counts. One run is as strict, with the same stories and counts.
The gate no longer searches, so `cargo xtask explore` has to be run before a release.
