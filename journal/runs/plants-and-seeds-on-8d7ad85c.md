# Planted bugs and fresh seeds on 8d7ad85c

## Planted bugs

Of the 366, 360 ran: 340 were caught, and 20 survived. They had the shared build of `cargo xtask plant`, but a script ran their catchers. Unlike that command, it did not show that the 340 catchers pass with nothing planted.
These six did not run: `listens-while-reading-its-logs`, `log-admits-an-older-term`, `missed-log-ignores-a-founders-term`, `outline-admits-an-older-term`, `saved-runs-pass-for-damaged` and `saved-transfer-read-backwards`.

The random story `attrition` fails with each of its three:

| plant | seed | failure |
|---|---|---|
| `adopted-commit-applied-twice` | 5000000000000 | A node has lost commits. |
| `split-loses-a-deleted-table` | 5000000000009 | The change was cancelled. |
| `move-ignores-a-laggard` | 12000000000000 | A wait of 60 s for `seats-1`, without one of its nodes, ran out. |

Ten survivors are caught again, by [retold stories](../corrected-checks/ten-more-stories-are-retold.md) that pass with nothing planted:

- Without tallies: `laggard-speaks-for-restored-groups`, `late-replies-not-counted`, `leader-moves-on-before-it-halts`, `resumed-leader-ignores-its-followers-logs`, `roll-call-answered-by-a-deposed-leader`, `roll-call-gives-up` and `roll-call-on-an-old-layout`.
- At the version before pledges: `farewell-outlasts-new-lives`, `leaders-share-a-tag` and `restored-group-stays-in-its-term`.

**Ten still survive, so `cargo xtask plant` fails.** Neither retelling caught them. It is not known whether their rules are redundant, or their scripts no longer reach them:
`exposed-disk-counts-as-empty`, `floor-kept-from-a-suspect`, `floor-lowered-on-two-answers`, `hold-before-segment`, `layout-from-a-store-node`, `reboot-hides-a-known-loss`, `rejoined-replica-takes-no-floor`, `restored-catalog-forgets-reads`, `roll-call-ignores-a-replica-that-is-ahead` and `roll-call-not-awaited`.

They have since been caught: [seven with other scripts](../corrected-checks/eight-planted-bugs-get-other-scripts.md), [the two of the roll call](../corrected-checks/checks-of-the-roll-call.md), and `hold-before-segment` in `dad1247d`. The sweep has not been repeated.

## Seeds that fail

These have since been traced. The first row and [one run of the last](../bugs/copied-table-costs-the-feed.md) were bugs of the nodes. The rest came from [the faults](../corrected-checks/a-witness-beside-a-former-holder.md), and from the checks of [leaders](../corrected-checks/one-look-during-a-handover.md) and of [trails](../corrected-checks/trails-that-nothing-promised.md). Replay one on `8d7ad85c` with `cargo xtask sim --seed N --story S --trace`.

| story and seed | failure |
|---|---|
| `limits` 16022010402, `heal` 16022500108 | A commit is dated 2 to 3 s before it was sent. |
| `heal` 16022020180 | A node never finishes leaving, and nothing commits after the faults end. The faults put back several coordinators' disks, and brought back a machine that had been replaced. |
| `limits` 5016022001489 | `payments-0` has no leader until 11.6 s past the five-second bound. |
| `archive` 16022000020, 16022000057 and 16022510108. `split` and `split-alone` 16022020000 and 16022520188 | Every member lacks some of the log that the catalog or a decision group keeps for the archiver. |

Three earlier failures remain untraced too. `archive` 1 and `split` 1000010 [resemble the last row](second-fixes-after-372662da.md#leads), and `storm` 2000528 [the first](../bugs/majority-of-wrong-clocks.md). The last two failed on drafts, for which the journal names no commit.
