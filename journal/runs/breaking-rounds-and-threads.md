# Trying to break endorsements, loans, couriers and the upgrade to version 18

The tester wrote none of the code, and began at `53b7e7af`. Real processes ran on four cores of a machine whose load was 100 to 300, so their waits mean nothing.

## Found, and fixed

| fault | what happened | fix | test |
|---|---|---|---|
| The catalog's leader is silently resumed, each life logs a fence, and the first life's messages come late | Its range counted without the second life's fence, whether or not its own entry came first | A range brings the checksums of the unreplicated entries | `endorsements::nor_if_the_first_life_has_logged_another_entry_in_its_place` |
| The same, with a snapshot from just before `upgrade finish` took effect | Two reads got one timestamp: one by endorsements, and one by the round | Endorsements begin after one last round | `endorsements::nor_if_the_snapshot_is_from_just_before_the_upgrade_was_finished` |
| A member's answers for two ranges change places | The later range could count with the pledges of the earlier. To do harm, that needs two such links and a resumed shard leader | The pledges of the highest range stay | A unit test in `answers.rs`. No wrong read was staged |
| A decision leader dies while its followers are lent | They heard that it was gone before its last messages, which undid the news. No leader after 150 ms | The news is repeated after those messages | `loans::a_lent_follower_hears_that_its_leader_is_gone_after_that_leaders_last_message` |

The three scripts fail with their fixes switched off, and `testing/models/endorsements.py` now has the first two faults. By argument, c05bddb9 has none of the four.
The first two need the first life's messages to outlast the second life's new connections, which was staged only in the simulator.

## What held, on real processes

Each cluster was made by c05bddb9, with twelve coordinators on twelve loopback hosts, four shards, TLS and a continuous archive. The load was the peak's mix, from c05bddb9's
benchmark, beside carts with timers. The faults were kills and pauses of 20 ms to 2.5 s, of one, two or five coordinators, about every 4 s.

| run | checkouts a second | result |
|---|--:|---|
| Seven hosts are upgraded, two rolled back, all upgraded, `upgrade finish`, and then 95 s of faults | 1,500 | The audit passed, and nobody gave up. The archive, which both builds had written, restored row for row |
| The same with [a patch](breaking-rounds-and-threads.patch) and the first two fixes, and 45 s of faults | 1,000 | The same. No connection ended on a bad frame or record |
| c05bddb9 alone under faults, and its archive restored by this build | 1,500 | The same |

Four crowded cores never lend a follower or give the sockets a thread. So the patch draws both anew every 100 ms, makes every wave a parcel, leaves most writes to couriers, shrinks the sockets'
buffers to 8 KiB and updates TLS keys at about one write in sixty. The sockets went to a thread 2,613 times.

c05bddb9's archiver stalls after `upgrade finish`, and says why. The manual has it upgraded first. The new one went on from there without a gap.

## What held, by reading only

- **A follower that restarts** loses its mark, but also the connection that a late range would come by. That it loses its receipt is [known](../bugs/unseen-snapshot.md#what-remains), and was so before.
- **Aborts** still get a round that is asked for after them. The skipped round and the choice of a shard for a tally change only when something is asked, not what counts.
- **A lent notary** names every commit that it has acknowledged, also when it is taken back before its thread has begun. A failed disk job is never held.
- **The sockets' thread** gets messages only after the hypervisor's check, and a proof of having gone back keeps its place among the arrivals.
- **A courier** takes the outlet's lock before the session's, and the core thread never holds the session's while it waits for an outlet.

One flaw is left. If a process runs out of files exactly between starting the sockets' thread and handing them over, it exits, where it should keep them.

## Changes to tests

The reviews are on their pages: [eleven groups](../corrected-checks/eleven-groups-of-twelve.md), which had lost a demand and has it back, [places in line](../corrected-checks/places-in-line-of-a-wide-group.md),
[an absence's last batch](../corrected-checks/the-last-batch-of-an-absence.md), [a first hold](../corrected-checks/a-consumers-first-hold.md) and [the last canary](../corrected-checks/the-last-canary-had-no-outcome.md). Two have no page:

- `tangle` keeps outcomes for longer only within the new story `claims`. Its own draws and checks are as they were. So that plot never has a claim whose id expires.
- The property test in `memtable/sorted.rs` has the same oracle, and now reaches several piles. The largest still outgrows the look-ahead.

## Not tried

A resumed real machine, disk faults or the hypervisor's word on real processes with these threads, faults while the builds were mixed other than the restarts, and any load near the peak.
