# One build for the planted bugs

`cargo xtask plant` built the simulator once for each of 314 mistakes, after running 1,000 seeds with none. That cost so much that [131 were not run](runs/reading-frames-and-recovery.md#planted-bugs), and two had stopped compiling unnoticed.

| option | cost | verdict |
|---|---|---|
| A build for each | Six mistakes took 9.3 core-minutes with their controls. At that rate all would take about 490. | Kept for the 18 that need it. |
| Builds without optimization | Not measured | The earlier run did this, and left out the seeds and the slow scripts. |
| Several mistakes in effect at once | Not tried | A failure would not say which was caught. |
| **One build, with a switch for each** | 292 mistakes took 21 core-minutes, with the build and the controls. | Chosen. |

In the scratch copy, each changed function begins by asking whether the environment names its mistake, and if so runs the whole changed body. The descriptions in `testing/planted` did not change.
A mistake gets its own build if it changes anything else, such as a field or a constant, or a function that returns `impl Trait`, or if a saved cluster catches it.

The control now comes last. It runs exactly the test, or the seed and story, that failed, with every switch off. So the 1,000 seeds are not needed.

`cargo xtask lint` type-checks the same copy, and the 18 in a few more. From nothing, that took 2.4 core-minutes.

## What the runs found

[Five mistakes were missed](corrected-checks/planted-bugs-behind-later-defences.md), each behind a second defence. Two of those defences were under an hour old, so run it after every fix.

Of 320 mistakes, 314 were seen to fail their catcher, in several runs on commits from `d786d35b` to `cd3ad937`. No one run had them all.

- The runs of eleven were stopped before their controls: the two of saved clusters, the five that `nothing_grows_under_steady_load_with_a_replica_away` catches, and four with builds of their own.
  `saved-transfer-read-backwards` failed by a timeout on a busy machine, which shows little without a control.
- Six were not run, though the earlier run had caught them: `commit-collected-too-soon`, `id-read-after-the-witness`, `poor-link-unseen`, `stamp-before-a-takeover`, `survey-answered-from-memory` and `told-by-an-event`.
- `unbounded-backlog-for-dead-peer` alone takes over nine minutes of one core, and the seeds wait for it.

## Scaffolds

The 18 builds ran one after another, and were reckoned at 20 minutes. Most were needed only for a new field or method that does nothing until the mistake uses it.
Such an edit is now a `[[scaffold]]`, and is made in the one build for all mistakes, so the controls show that it is harmless. Edits of constants moved to where each is used.
Only the two mistakes of saved clusters still have builds of their own. The seeds no longer wait for the scripts.

## The models' broken variants

Every variant of the models of re-seating, closing, refounding, succession and resumption has a planted bug, mostly of the same name. These differ:

| variant | planted bug |
|---|---|
| A copy is sound at once | `earlier-tenure-is-sound-at-once` |
| An old holder's word still counts | `former-holders-word-still-counts` |
| Any message unparks, or a page of any epoch does | `fenced-leader-unparks`, `any-reopening-unparks` |
| `VotesBeforeFetching` | `guest-votes-before-fetching` |

The designs' other models have variants of mechanisms that were never built, so there is no code to break: a follower's echo of each vote (four), a decision group that is added beside an archive (one),
and shards or reads that judge by a date whether a hold has ended (three).
