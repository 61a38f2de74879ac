# The check of the promises, after `f7c2f21`

An independent check ran these on a machine of 32 cores whose load average was 160 to 430. They are evidence about answers, and only weak evidence about waits.
**None had a wrong answer, a lost commit or a crash.** Each run of the recorder caught all of its planted violations.

## The unchanged `repeat.sh quick`, on `cb80d13`

It took 18 minutes. Run 21 used 7.5 of its 16 cores on average, and other work took the rest.

| run | faults | calls | commits | failed | on `f7c2f21` |
|---|--:|--:|--:|---|---|
| surface | | | | Case 12, which [did not know `/v1/batch`](../corrected-checks/a-writer-may-send-batches.md) | Passes |
| 21 | 34 | 2,885,751 | 491,464 | `literal-*` in five `literal:*` faults, up to 11.2 s, and in `whole-old:decision`, 9.0 s. `resend-5s` in `literal:two-coordinators+shard-leader`, 10.9 s | [Seen before](fault-tests.md) |
| | | | | **`resumes`**, after `isolate:coordinators`, `power:everything`, `literal:one-down+one-rebooted` and `literal:two-catalog`. 960,070 buyers gave up in the run | Held, with about 80,000 on a build shortly before |
| 22 | 14 | 1,464,560 | 192,547 | The checks of waits in `blackout-but-one`, 20.1 s. `literal-*` in `literal:three-coordinators`, 11.4 s | The same |

Was `resumes` the build's fault or the machine's? Those four faults alone were then run once on each build, with the same cores and rate. `resumes` held for both.
65,710 buyers gave up on `f7c2f21` and 116,612 on `cb80d13`. The load average had halved by then and the tables were small, so **this does not settle it**. Run 21 on quiet cores will.

## With batches, `Idempotency-Key` and added stores

These used `SHAPE=small` on three cores, with `RATE` at 0.005 or less. The first three used debug builds.

| seed | build | faults | commits | result |
|--:|---|--:|--:|---|
| 1 | `2ffd258` | 2 of 4 | 2,458 | **Failed** `catch-up` and the checks of waits, in `power-vouch`. See below. |
| 2 | An early one with `store add`, `GROW=6` | 6 | 8,332 | Passed |
| 3 | The same, `GROW=12` | 17 | 32,707 | Passed |
| 4 | `cb80d13`, `REPLICAS=5` | 10 | 37,649 | Passed |

With seed 1, a decision log ended in a broken write after the power cut. `vouch --rebooted --yes` left that group waiting for `--even-if-torn`, as the documents of `f7c2f21` already say.
The recorder gives that flag only after it has failed the run, so nothing was sold for 103 s. The audit then found every commit. The test was not changed, and any run of `power-vouch` can meet this.

## Do the new checks catch anything?

The recorder plants nine more violations. For surface cases 20 to 27, `f7c2f21` stood in for a planted bug, and passed none. It commits twice under one `Idempotency-Key`, ignores headers,
does not put back witnesses, and puts a majority in one of three zones. Cases 20 and 25 stop at once there, for lack of the feature, which shows less. Case 28 has not been seen to fail.

Three first drafts were wrong:

- Case 27's layouts were all ones that `f7c2f21` places well. Only `--coordinators 5` or more on uneven zones shows its bug, so those were added.
- Case 25 waited for `status` to offer a vouch after all three disks were lost. The documents say that it offers none.
- Case 22 wanted 415 for a body in plain ASCII that is labelled ISO-8859-1, as `api.md` said. It commits, and the bytes mean the same either way. The case now sends an accented letter.

## The clients of `f7c2f21`

Against nodes of `cb80d13`, with and without TLS, its `bench --cluster` had clean audits over gRPC and HTTP, and its `send`, `read` and `status` worked.
41 of its own tests of its Python client and its documents passed against them too, and none failed.

## The layout

On a build with the changeable layout, 27 of the 28 surface cases passed. Case 12 failed: an application's token gets 200 from `GET /v1/layout`, as `security.md` allows, and the case wanted 403. It [was corrected](../corrected-checks/the-recorder-of-promises.md#a-writer-may-fetch-the-layout).
