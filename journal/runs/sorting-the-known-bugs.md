# Sorting the known bugs of 372662da

A reading of the documents, the journal and the tests of `372662da` found 101 things that they admitted were still wrong. The known issues listed 16. This is what became of each.
[The README](../../README.md#known-issues) has the present list.

A broken promise is an *open* bug, with a row, a page and an expected failure. A missing feature or a missed goal for speed is a *limit*. Rows marked *elsewhere* were not judged here.

**Controls.** An expected failure proves little if its scene fails anyway. So each new test in `testing/sim/tests/scripted/open` and `tests/test_open_bugs.py` was run once more with its workaround, or without its trigger, such as the lost disk, the second wrong clock or the lie. Each then reached its end without failing.

**Wrong guesses.**

- 8,000 ids were expected to be too many for a slow leader, and were resolved in time.
- Damage to three files of each trail lost the feed only by luck, since the members' files end at different entries. The test now damages twenty.
- An old cluster file did not keep one of a shard's first nodes out. The test now empties a former spare.
- A successor at a new address was not taken in within a minute while the original was only paused, probably because the peers' connections to that stayed open. The twins' test kills the original, and starts it again.

| name | verdict | why, or what is left out |
|---|---|---|
| **Lost data** | | |
| [unseen-snapshot](../bugs/unseen-snapshot.md) | open | It was listed already. |
| [resumed-majority-overwrites-a-replica](../bugs/resumed-majority-overwrites-a-replica.md) | open | Its tests were marked `unseen-snapshot`. |
| [unnoticed-old-majority](../bugs/unnoticed-old-majority.md) | open | It was listed already. |
| [erased-last-frame](../bugs/erased-last-frame.md) | open | It was listed already. |
| bootstrap-forms-a-twin | elsewhere | With the work on moves and vouching. |
| stale-witness-in-an-unknown-place | elsewhere | With the work on moves and vouching. |
| [torn-vouch-loses-commits](../bugs/torn-vouch-loses-commits.md) | open | A vouch that accepts a loss is a limit. |
| vouch-overrides-a-later-layout | elsewhere | With the work on moves and vouching. |
| majority-loses-its-disks | limit | No promise covers it. Salvage and copying before a move are features. |
| repair-deletes-last-good-copy | elsewhere | With the work on takeovers and tables. |
| [feed-does-not-outlast-its-hosts](../bugs/feed-does-not-outlast-its-hosts.md) | open | Hosts that die faster than the copy are a limit. |
| [archive-has-gaps](../bugs/archive-has-gaps.md) | open | What an archive has yet to copy is a limit. |
| mass-deletion-recipe-loses-sales | limit | The application deleted the rows, and the later sales are correct transactions. A command that undoes it is a feature. The recipe was not run again. |
| hollow-vouch-gives-up-too-much | elsewhere | With the work on moves and vouching. |
| unnamed-directory-is-deleted | elsewhere | With the work on takeovers and tables. |
| disk-lies-about-fsync | limit | No promise covers it. |
| **Wrong answers** | | |
| [added-stores-commit-called-aborted](../bugs/added-stores-commit-called-aborted.md) | open | Its test was marked `unnoticed-old-majority`. |
| restored-group-calls-a-sale-aborted | elsewhere | With the work on moves and vouching. |
| [restored-catalog-changes-snapshots](../bugs/restored-catalog-changes-snapshots.md) | open | Its test was marked `unnoticed-old-majority`. Missed commits and revived tokens are not staged. |
| [stray-task-commits-part-of-a-body](../bugs/stray-task-commits-part-of-a-body.md) | open | Newly staged. |
| [majority-of-wrong-clocks](../bugs/majority-of-wrong-clocks.md) | open | Newly staged. |
| [old-id-runs-again-after-a-restore](../bugs/old-id-runs-again-after-a-restore.md) | open | Newly staged. |
| loss-goes-unreported | elsewhere | With the work on moves and vouching. |
| [saved-id-hides-another-body](../bugs/saved-id-hides-another-body.md) | open | Newly staged. |
| resend-without-an-id-pays-twice | limit | Two requests without an id are two transactions. |
| false-two-histories | elsewhere | With the work on moves and vouching. |
| python-resolve-loops-on-expired-id | fixed | Ids of 600 and 6,000 characters raised `Unresolvable` at once. A store node among the URLs is [now passed over](../bugs/python-resolve-loops-on-expired-id.md). |
| **Security** | | |
| [lying-store-fires-a-cancelled-timer](../bugs/lying-store-fires-a-cancelled-timer.md) | open | Pledges that earlier builds restored are not staged. |
| [lying-store-halts-decisions](../bugs/lying-store-halts-decisions.md) | open | It was listed already. |
| [silent-store-holds-up-rebooted-groups](../bugs/silent-store-holds-up-rebooted-groups.md) | open | It was listed already. |
| [lying-spare-holds-up-decisions](../bugs/lying-spare-holds-up-decisions.md) | open | Newly staged. |
| archive-is-not-authenticated | limit | A missing feature. |
| [store-node-poses-as-coordinator](../bugs/store-node-poses-as-coordinator.md) | open | Newly staged. |
| [spare-gets-any-stores-data](../bugs/spare-gets-any-stores-data.md) | open | Newly staged. |
| [store-node-disrupts-other-stores](../bugs/store-node-disrupts-other-stores.md) | open | The changes of leader are staged. The rest is for want of quotas. |
| no-quotas | limit | A missing feature. |
| [revoked-tokens-timers-fire](../bugs/revoked-tokens-timers-fire.md) | open | Newly staged. |
| keys-cannot-be-revoked | limit | A missing feature. |
| advisories-not-checked | limit | A check that has not been made, and no known defect. |
| stalled-handshakes-delay-newcomers | limit | The remainder is the stated bound of 512 strangers. The threat model allows a flood to deny service. |
| writer-learns-balances | limit | It follows from the promise that refusals are true. |
| deleted-data-stays | limit | A missing feature. |
| **Crashes, hangs, and stoppages that need a person** | | |
| sound-replica-thinks-it-lost-data | elsewhere | With the work on the checks themselves. |
| restarted-catalog-replica-doubts-its-disk | elsewhere | With the work on the checks themselves. |
| decision-groups-move-never-ends | elsewhere | With the work on the checks themselves. |
| group-waits-for-a-hollow-newcomer | elsewhere | With the work on moves and vouching. |
| [coordinator-majority-is-not-enough](../bugs/coordinator-majority-is-not-enough.md) | open | It was listed already. |
| [four-of-five-stuck](../bugs/four-of-five-stuck.md) | open | It was listed already. |
| [rebooted-replica-waits](../bugs/rebooted-replica-waits.md) | open | It was listed already. |
| [one-lost-and-the-rest-rebooted](../bugs/one-lost-and-the-rest-rebooted.md) | open | Newly staged. |
| [roll-call-waits-for-a-dead-group](../bugs/roll-call-waits-for-a-dead-group.md) | open | Newly staged. |
| [resumed-leader-leaves-no-leader](../bugs/resumed-leader-leaves-no-leader.md) | open | It was listed already. |
| move-and-faults-strand-a-group | elsewhere | With the work on moves and vouching. |
| [shard-cannot-be-refounded](../bugs/shard-cannot-be-refounded.md) | open | Newly staged. |
| [two-losses-are-not-healed](../bugs/two-losses-are-not-healed.md) | open | Newly staged. |
| [clients-outlive-their-coordinators](../bugs/clients-outlive-their-coordinators.md) | open | Newly staged. |
| [stale-file-never-rejoins](../bugs/stale-file-never-rejoins.md) | open | Its second half has another cause, and is [removed-node-runs-on](../bugs/removed-node-runs-on.md). |
| overruled-replica-stays-out-in-an-upgrade | cannot arise | By reading. It needs a peer from before 1550f49a. 372662da is later, and f7c2f21 cannot be upgraded host by host. So no release can be that peer. |
| [old-coordinators-need-a-file](../bugs/old-coordinators-need-a-file.md) | open | Newly staged. |
| failed-timer-keeps-its-cart | limit | A timer is all or nothing, and raises an alert. A command that lists them is a feature. |
| [restored-group-is-ignored](../bugs/restored-group-is-ignored.md) | open | Newly staged. |
| [full-majority-takes-no-deletes](../bugs/full-majority-takes-no-deletes.md) | open | Newly staged. |
| [full-disk-remainders](../bugs/full-disk-remainders.md) | open | Only the start is staged. |
| [twins-displace-each-other](../bugs/twins-displace-each-other.md) | open | Newly staged. |
| catalogs-vouch-is-forgotten | elsewhere | With the work on moves and vouching. |
| **The five seconds, and other waits** | | |
| [group-and-leader-fail-together](../bugs/group-and-leader-fail-together.md) | open | It was listed already. |
| [slow-start-at-the-peak](../bugs/slow-start-at-the-peak.md) | open | It was listed already. |
| power-cut-on-many-machines | not staged | It needs 54 machines. It is [open](../bugs/power-cut-on-many-machines.md), with no test. |
| peak-collapses-on-a-busy-host | limit | A missed goal for speed. |
| more-load-fewer-sales | limit | A missed goal for speed. |
| [too-many-ids-in-doubt](../bugs/too-many-ids-in-doubt.md) | open | Newly staged. |
| [closed-groups-keys-need-the-catalog](../bugs/closed-groups-keys-need-the-catalog.md) | open | Newly staged. |
| [buyers-give-up-after-a-pause](../bugs/buyers-give-up-after-a-pause.md) | open | It was listed already. |
| [writes-wait-for-copies-and-merges](../bugs/writes-wait-for-copies-and-merges.md) | open | A new test shows that outcomes can stop too, and the row now says so. |
| [retries-outlast-the-surge](../bugs/retries-outlast-the-surge.md) | open | It was listed already. |
| [bursts-clear-slowly](../bugs/bursts-clear-slowly.md) | open | It was listed already. |
| near-misses-of-the-five-seconds | not staged | Each was seen once, and has no known cause. It is [open](../bugs/near-misses-of-the-five-seconds.md), with no test. |
| [very-slow-syncs-elect-nobody](../bugs/very-slow-syncs-elect-nobody.md) | open | Newly staged. |
| [sick-leader-stays](../bugs/sick-leader-stays.md) | open | Only the hollow follower is staged. |
| [slow-links](../bugs/slow-links.md) | open | Only the takeover is staged. The rest is speed. |
| [resend-waits-out-a-flood](../bugs/resend-waits-out-a-flood.md) | open | Only the lookup is staged. |
| costly-reads-hold-up-others | limit | It costs only time, for want of quotas. |
| [feed-stands-still](../bugs/feed-stands-still.md) | open | The 504 and the broken pin are stated choices. |
| stopped-shard-holds-other-keys | limit | Three seconds are within the five. |
| timers-fire-late | limit | A missed goal for speed. |
| [short-of-cpu-is-deposed](../bugs/short-of-cpu-is-deposed.md) | open | It was listed already. |
| **Other broken promises, and flaky tests** | | |
| documents-overstate-the-lists | elsewhere | The README's part ends with this table. The three seeds go with the work on the checks. |
| final-check-is-incomplete | elsewhere | With the work on the checks themselves. |
| peak-latency-is-missed | limit | A missed goal for speed. |
| scattered-refusals-cost-work | limit | A missed goal for speed. |
| scale-is-missed | limit | A missed goal for speed. |
| failover-misses-500-ms | limit | A missed goal for speed. |
| healing-is-incomplete | limit | A missing feature. |
| earlier-release-breaks | limit | The changelog has the upgrade step for each break. |
| bench-writes-to-real-data | elsewhere | With the work on crashes and security. |
| memory-is-not-all-counted | limit | The manual states the summaries and the connections. A gained replica's share was not tried. |
| packages-never-ran | limit | A check that has not been made, and no known defect. |
| new-ids-test-is-flaky | elsewhere | With the work on the checks themselves. |
| other-flaky-tests | elsewhere | With the work on the checks themselves. |
| scripts-that-fail-under-load | elsewhere | With the work on the checks themselves. |
| loosened-checks | elsewhere | With the work on the checks themselves. |
