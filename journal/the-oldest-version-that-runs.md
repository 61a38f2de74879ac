# The oldest version that runs

**The problem.** c05bddb9 could behave as any cluster version from 12 to 17, through 37 tests of the version in 31 files. No release had 13, 15 or 16.
Every change to the commit path had to keep six behaviours, and thirteen planted bugs were caught only at version 15.

## The design

A build serves beside the release before it, and reads what any release has stored.

| step | after a crash |
|---|---|
| Before it opens a replica, a node syncs the file `version-17`. If the file is there, it syncs the directory again. | The directory has the file, or nothing that needs it. |
| It refuses a peer whose hello names an earlier version, and logs what to do. | Nothing is stored. |
| It behaves as version 17, whatever its layout says. | The same at the next start. |
| The catalog's leader logs a layout with version 17, before any other change. Earlier archivers stop at that. | The next leader does so. |

So an upgrade from 372662da or f7c2f21 stops the whole cluster.

## What still goes by an old layout

- **A timer's registrations.** If one node registered an ending, and another then set that name without registering it, the timer would never end. A commit that omits one already waits for any later layout, so the catalog's entry gives all nodes one point at which to begin.
- **The archiver's questions about losses,** since a backup may be taken before the upgrade.
- **Whether a split's offsets wrap.** The catalog raises the layout first, so only a test gets there. It is the one way to make a store whose offsets have filled 64 bits.
- **The receivers of earlier messages,** such as a request for timestamps without deposits. A node of c05bddb9 that has lost its layout sends those until it has one again. They can go when 18 is the oldest.

## A cluster of c05bddb9 whose last upgrade was never finished

The changelog says to finish it first. If that is forgotten, the first upgraded coordinator's hello makes the nodes of c05bddb9 require 17, as it does those on empty disks. They are then accepted.
Until the catalog has a new leader the builds disagree on the active version, as nodes do while a layout spreads. An upgraded store node [waits, unchanged](bugs/store-goes-first-and-cannot-go-back.md), until some coordinator is upgraded too.

## Options

Only the chosen ones were built.

| choice | instead of | why |
|---|---|---|
| The catalog logs the version | Raising each layout as it is read | c05bddb9 would go back to version 12 on data of 17, and archives would name the wrong version. |
| Registrations wait for that entry | Making them always | That was the first plan. By reading, it is wrong beside nodes of c05bddb9 at version 12, which make none under the same layout. |
| A break for every loss that has none | Waiving those that were cleared long ago | Without the old version, only a clock could tell an old loss from a new one, and a wrong waiver hides lost commits from the feed. The price was that cursors expired once, so [this was reversed](bugs/raise-takes-an-old-loss-for-new.md). |
| A field of `Tuning` lets tests hold the old layout | Deleting those tests | Unregistered timers and bases without losses are still in users' data. |

## Measured

`testing/drills/upgrade.py` took five hosts from c05bddb9 to this build, back, and up again, and finished at 18. It ran at 1,000 checkouts a second, with a debug build on four cores of a crowded machine, so its waits mean little. Each was run once.

| the cluster | gave up | audit | carts paid for, and as many lapsed |
|---|--:|---|--:|
| At version 17 | 0 | passed | 489 |
| At version 12, with `--first-version 12` | 0 | passed | 475 |

With one host of 372662da's cluster on this build, that host logged the advice and the others sold on. After a restart of all on this build, both sales were there.

Every saved cluster and archive opens whole. The changes to tests are in [two](corrected-checks/stories-without-pledges.md) [pages](corrected-checks/tests-below-version-17.md).

## The fingerprints that came first

`Quorums` left all 983 scripts and 153 seeded runs with the fingerprints that they had. To show that those notice a change, three were planted:

| change | scripts that differed | in |
|---|--:|---|
| A blank page is written before each frame of the log | 18 of 18 | `disks` alone. All still passed. |
| An abort's answer leaves out the operation | 3 of 18 | `answers` alone in one, and all three parts in two that then failed |
| Greetings go to another shard's nodes | 3 of 20 | All three parts. All still passed. |
