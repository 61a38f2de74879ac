# Past runs

Each page records runs as they went, failures included, with the commit and the machine. Newer pages come later.
[The benchmarks](../../docs/benchmarks.md) have the current figures, and [testing](../../docs/testing.md) describes the suites.

- [The fault tests, up to `06bf9c3`](fault-tests.md)
- [The independent check, up to `8b13f67`](independent-check.md)
- [Benchmarks on one machine and on 54, up to `06bf9c3`](benchmarks.md)
- [The first version on 3 to 54 machines, with faults, and an estimate for a thousand nodes](many-machines.md)
- [What a real network changed](real-networks.md)
- [A virtual machine that is resumed during sales](resumed-under-qemu.md)
- [An attempt to break the fixes made since f7c2f21](breaking-the-fixes.md)
- [Every test and every script, on `2ffd258`](everything-together.md)
- [The check of the promises, after `f7c2f21`](promises-after-the-release.md)
- [Reading the changes to the commit path and the layout](reading-the-commit-path.md)
- [Reading frames, dozing and recovery in combination](reading-frames-and-recovery.md)
- [Reading registrars, farewells, restores and the last speed work](reading-registrars-and-farewells.md)
- [The check of the promises, while the system changes](promises-while-the-system-changes.md)
- [Scale and faults on 54 machines and more, after the commit path was rebuilt](scale.md)
- [Separate machines after 0.4: how many groups, and where the time goes](separate-machines-after-0.4.md)
- [The check of the promises, on `2d603e10`](promises-on-the-final-build.md)
- [The check of the promises, from `ba3270a2` to `a5a4be66`](promises-after-the-last-fixes.md)
- [Healing and growing, against their goals](healing-and-growing.md)
- [A newcomer's trial, the first release's clients and every script, on `d786d35b`](a-newcomers-trial.md)
- [The peak and the sweep on one machine, after waves were paced](one-machine-after-pacing.md)
- [Every job through every interface, on `554a5edd`](every-interface.md)
- [Restores, backups, exports and an archive at the full peak](archives-at-the-full-peak.md)
- [The operator's commands in sequence, and a reading of the changes after `2e0bedf7`](commands-in-sequence.md)
- [Three fresh seeds that waited, and those after them](three-seeds-that-wait.md)
- [The check of the promises, on `ab39d0c6` and `3af17e4b`](promises-after-the-jam.md)
- [The peak on one machine, after the decision leader was lightened](one-machine-after-the-lighter-leader.md)
- [The peak and the drills on one machine, after the changes for slow spells](one-machine-after-the-slow-spell.md)
- [The check of the promises, on `aedfa938` and `fbbd0de3`](promises-at-version-14.md)
- [Sorting the bugs that were known at `372662da`](sorting-the-known-bugs.md)
- [The first fixes after `372662da`: their cost, and the leads that are left](first-fixes-after-372662da.md)
- [The second fixes after `372662da`: their cost, and the leads that are left](second-fixes-after-372662da.md)
- [The third fixes after `372662da`: their cost, and what is left to try](third-fixes-after-372662da.md)
- [Planted bugs and fresh seeds on `8d7ad85c`](plants-and-seeds-on-8d7ad85c.md)
- [Groups of twelve on one machine: where the peak's rate went](twelve-on-one-machine.md)
- [A review of the fixes for replays, empty reads and stray files](review-of-replays-reads-and-strays.md)
- [An attempt to break the catalog's roll call](breaking-the-catalogs-roll-call.md)
- [A review of the changes for overload](overload-reviewed.md)
- [The clients' checks, in applications](clients-in-applications.md)
- [A review of the fixes for late readings, restored dates and stolen timers](review-of-dates-and-stolen-timers.md)
- [Tallies on real processes](tallies-on-real-processes.md)
- [An attempt to break five fixes for disks and elections](breaking-the-fixes-for-disks.md)
- [Upgrades under faults](upgrades-under-faults.md)
- [Trying to break the fix for the feed's lost commits](breaking-the-feeds-custody.md)
- [Reading bodies back, on real processes](reading-bodies-back.md)
- [The first fixes after c05bddb9, and what is worse](first-fixes-after-c05bddb9.md)
- [The rebuilt commit path](the-rebuilt-commit-path.md)
- [Trying to break endorsements, loans, couriers and the upgrade to version 18](breaking-rounds-and-threads.md)
- [Trying to break added decision groups](breaking-added-groups.md)
- [Trying to break parcels](breaking-parcels.md)
- [An attempt to break value logs](breaking-value-logs.md)
- [An attempt to break regions, and the speed work beside them](breaking-regions-and-speed-work.md)
- [Trying to break resumption without an operator](breaking-resumption.md)
- [An attempt to break sales with SQL, and the back office's reads](breaking-sales-with-sql.md)
- [A seed that seemed late, and a reading of explanations and deferred flushes](a-last-look-explanations-and-flushes.md)
- [Failures, regions, on-call work and PostgreSQL](failures-regions-and-on-call.md)
- [An attempt to break claims](breaking-claims.md)
- [The daily jobs, from the guide alone](daily-jobs-from-the-guide.md)
- [The peak after resting flushes](the-peak-after-resting-flushes.md)
- [Figures of earlier builds, up to `62fbd677`](figures-of-earlier-builds.md)
- [A last look at claims, the SQL guard and traces](a-last-look-claims-sql-and-traces.md)
- [The promises, on a default cluster of twelve](the-promises-on-twelve.md)
- [Tuning, and the last checks](tuning-and-the-last-checks.md)
- [The last timings, up to `945169bc`](the-last-timings.md)
- [The first fixes after release 0.4, and the attempts to break them](first-fixes-after-e3bb3c84.md)
- [One machine, after the work on speed and overload](one-machine-after-0.4.md)

Three of their results have not been explained or cured:

- After an outage that lasts for nearly as long as callers wait, [some give up](benchmarks.md#failures-at-the-peak).
- With the load generator and every node on one overloaded machine, sales [twice did not resume](independent-check.md#the-runs) after a power cut. The generator ran 6 to 11 s late, which [can explain it](../bugs/late-generator-buys-nothing.md). Those runs have not been repeated.
- At the peak on one machine with a busy host, buyers [can give up with no fault](benchmarks.md#its-peak-on-one-machine). The cause is not confirmed.
