# Small changes to tests since 372662da

**An independent check** read the changes to existing tests, in search of a loosened limit, timing, workload, seed or assertion that has no page. It found none. These came nearest. None was run for this.

| change | verdict |
|---|---|
| Two wrong variants in `old-disks.rs` have no bequests. | That keeps the model that they had, and their recorded counterexamples. The sound variants now have bequests. Moves that wait for none have random walks of their own. |
| `skip-by-timestamp` and the other planted bugs follow code that has moved. | Each plants the same mistake, for the same catcher. |
| The scripts of known issues run side by side. | That is more load, but any of them could already pass by luck. Each must now fail in the expected words, and one without a verdict is no longer skipped. |
| The test of S3 no longer sets `AWS_ALLOW_HTTP`. | Stricter. |
| The tests of upgrades name versions that are one higher. | The same demands. |
| A leader in `closing.py` adopts its intents in steps. | Stricter: more orders of events, and one more invariant. |
| Three scripts were edited for the linter. | They do the same. |
