# Slow commits keep all eleven decision groups open

After one stoppage, commits could stay several times slower for as long as the load lasted, and buyers gave up while cores were idle. It was seen with coordinators that share a machine,
the Rust client, and a second application that sends sparse commits through all the coordinators. No run lost data or gave a wrong answer.

**Found by** an independent check of release 0.4 at its limits.

**How it shows.** `testing/defects/slow-commits-keep-all-groups-open.py` runs the default twelve on one disk of 4,000 syncs a second. It offers 22,000 sales a second beside 150 small commits, and stops every node for 5.5 s.

| | groups in use | a commit takes | buyers who gave up |
|---|--:|--:|--:|
| Before | 2 | About 70 ms | None |
| From 25 to 45 s afterwards, in two runs of two | 11 | 340 ms | 48,000 to 55,000 |

Two of eight cores were idle meanwhile. Neither the stoppage nor the second application does it alone.

**Cause.** A gateway that has owed one answer for 100 ms takes that group for stopped (`Forwarding::has_just_stopped`), and `Gateway::accept` then tells clients that every group is open.
Where calls are sparse, any commit of over 100 ms is enough. A backlog makes all that slow, so most gateways say eleven, and the client follows their median (`Routes::needed`).
Eleven groups make so many syncs that commits stay over 100 ms. Beyond 250 ms the clients' windows shrink as well, which leaves the cores idle.
With `is_in_doubt` patched to false, one run of the script stayed in two groups, and nobody gave up.

**It needs no slow disk.** On 162 nodes and eight cores of a noisy machine, 22,000 buyers and 400 other commits a second held eleven groups open. Sales were mostly 9,000 to 19,000 a second, and 545,000 buyers gave up.
When the second application stopped, they rose to about 31,000. With 6 or 15 shards, a lack of cores alone did not hold the state.
So this is probably why [buyers gave up for seven minutes](../runs/the-promises-on-twelve.md#what-failed-at-08-of-the-peak) in a run whose recorder sent such commits, but that run has not been repeated.

**Fix.** The doubt is gone, and so is opening by load: [the number of groups is fixed](../a-fixed-number-of-groups.md).
The Rust client had one more way to add a group, which the tests then showed. Where the elections after a stoppage left two open groups with one leader, it opened another beside them. That rule is gone too.

**Tests.** `open_groups::a_commit_that_keeps_a_gateway_waiting_opens_no_groups` in the simulator's scripts, and `two_applications_are_carried_again_after_a_stoppage` in `crates/client/src/simulated/stoppage.rs`.
The second has [the real client and simulated nodes](../the-client-in-the-simulator.md), with the script's disk and a twentieth of its buyers. From 5 to 15 s after the stoppage, it had eleven groups in use and a median wait of 257 ms, where that had been 65.
It now has two groups, as before the stoppage. CI does not run the script, which takes eight cores and 15 GB. On `4a3fc998` it passed five times in a row, with waits of 62 to 74 ms.
