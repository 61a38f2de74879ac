# More decision groups for a cluster that is selling

**Problem.** On 54 machines, four decision groups stopped near 100,000 checkouts a second, since each leader has one thread. New clusters of twelve [get eleven](threads-for-the-groups.md).
One that c05bddb9 made had four for good: an id's group was its hash modulo their number, and an id must never get a second outcome.

## Which group has an id

| option | verdict |
|---|---|
| Move the outcomes, as a split moves a shard's rows | A copy of every outcome that is kept, with a seal and a pause. Not built. |
| Ask the old home first | Every new id would cost the old leaders a request for as long as ids are kept, and they are the limit. |
| Mark the new ids | Applications make their own, and released clients do not know of a mark. |
| Each old group picks its own date | A clock that is ahead would delay only one group's share. But then no one layout says that the switch has happened, which is what exposes old disks. |
| **One date, which is beyond every id that any group has taken on** | Chosen. Nothing is copied, and nothing waits. Released clients hash by the number of groups that they are told, which is right for every new id. |

The steps are at the top of `crates/protocol/src/growth.rs`. The catalog proposes a date three seconds ahead. Each group logs that, takes on no later id, and names its latest.
A table knows its highest family without a read, so the groups of c05bddb9 needed no new state. The answer also covers ids that are under way, that have expired, or that a restore may have lost.
No clock is trusted: a wrong one makes the date too early, which a group refuses, or late. A proposal that is not ratified a second before its date is given up, so that no sale waits for it.

**The price is that one id from a clock that is ahead puts the switch off, by up to three hours.** So does a restore, until three hours after it. The command says so, and returns.

## Who must hear of a new group

Layouts reach nodes late, and can be lost. So nothing rests on a node's having the latest.

| who | how it cannot overlook one |
|---|---|
| A decision leader | Its log names the layout that it must have. |
| A shard's takeover, or a refounding | Each answer to a fence names the last group, and a node that lacks it drops the answer. A fence that was answered sooner is passed to the new groups before they decide anything. |
| The change feed | Each page names the last group too. |
| An archiver | An old group's log names it before any mark passes a new group's first commit. The new logs are read from their beginnings, so the chain and the base go on. |
| A reader that is away | The new groups take over the old ones' holds, and keep their whole logs until then. At first they kept only a young log, which two of 200 fresh seeds outgrew. |
| A group on old disks | The shards' answers to its roll call name the layout. It waits for that, and logs the proposal again. |
| A catalog on old disks | An old group's answer waits for that group's layout, and it then asks the new ones too. |

A new group forms as a new store's shards do, and *joins* only once it serves. Otherwise a shard that was down would have kept it in its roll call, and every other shard's takeover would have waited for it.
It also waits for [every shard to have a leader](bugs/new-group-holds-up-a-refounding.md).
Splits, new stores and growths exclude each other. So a group's number says which came first, and a group that is younger than an heir begins its feed at zero.

## What the model found

`testing/models/growth.py` has two models, and thirteen mistakes that each break one.

**Wrong guess:** that a roll call's wait for the layout is enough after old disks. A group that has decided nothing since the proposal can lose that record unexposed. Its first leader gets the layout, and the next one need not.
The group now logs the proposal again before it serves. The same can happen between a group's answer and the switch, so a shard that has a proposed date demands its whole layout.

The model takes a shard to have the latest layout. It has it a few milliseconds after the coordinators, or within a quarter of a second if that message is lost.
That was [not enough](bugs/stale-shard-votes-for-a-new-group.md), and a shard now votes for a new group only once it has the switch.

## What it costs buyers

`testing/drills/regroup.py` had c05bddb9 make twelve coordinators and three shards, and sell 1,000 checkouts a second. That was one run with TLS, on four cores of a machine with a load average of 90.
The hosts were upgraded in turn, and the groups went from four to eleven in 5.4 s, though the command was interrupted and the catalog's leader killed. Nobody gave up, and the audits of both builds' generators were clean.
The longest wait was 443 ms in the ten seconds of the change, and 203 to 431 ms in the others. The archive had no gap. **Neither the gain in throughput nor a change at the peak has been measured.**

## What remains

- If the loss of a growth is accepted, [shards that change leader wait](bugs/forgotten-growth-stops-takeovers.md).
- A growth cannot be cancelled. If a member dies while the groups form, splits and new stores wait until it is back or replaced.
- Groups cannot be removed, and a new one has the size of the old ones.
- A running Rust client of c05bddb9 takes up no layout with more groups. It still gets every answer, but most of its commits take one more hop until it is restarted, and it learns of no later coordinators.
