# A leader's farewell

## The problem

A shard's new leader needs every decision group that its log has not [parked](closing-a-decision-group.md), and only a serving leader could park one.
So a group that failed just after a merge had committed stopped the new shard until it was back: [16 s, and 155,442 buyers gave up](runs/promises-on-the-final-build.md).
A voluntary handover did the same. No shard's machine had failed in either case. Two scripts reproduced them.

## Options

| option | verdict |
|---|---|
| Check the groups just before, as a hand-back does | It narrows the window, and a leader that must leave cannot wait. |
| Have the groups log the successor's fence first | If one fails halfway, the old leader is fenced in the others. |
| The successor asks the old leader for its votes, once it is stuck | It costs an ordinary handover nothing. But the answer needs the unlogged rows too, and a new message. A leader that got a signal has exited by then. Worst, a machine that is resumed from a snapshot would answer with votes missing, where today it only steps down. Not built. |
| The old leader logs every intent, and takes that back if the handover fails | Two old disks could then lose the retraction, and no fence would show it. Not built. |
| The old leader logs every intent, and never acts in that term again | Chosen. The entry is an ordinary parking with a closing of zero, which earlier builds pass over. |

An heir needs no entry. Its parents were sealed with no intents, so it only has to know that nobody has taken over before it.
Our first guess was that any leader which began as an heir knows that. But one with a stale layout begins as an heir too. It must have logged a part of the copy itself.

## What it costs

- Votes stop one follower's sync sooner in a handover. The successor has less to replay, since the farewell closes the open batch.
- A handover that fails used to cost nothing. Now the shard stands for Raft's 500 ms, and then for an election.
- A leader whose log cannot take the entry within 100 ms hands over without it, as does one that holds over 4 MiB.
- The shard still waits for the closing, which takes one to two seconds.

## Slack beyond the model

The model has no old disks, on which the next term could be won twice. So the successor must have followed the old leader within the last second, [with no stall and no restart of a peer](bugs/paused-follower-trusts-an-old-farewell.md), and some decision group must have answered its fence.
The parents' files stay until every decision group serves, since the heirs have not been held against a closed group's feed.

Reading that rule showed an older slip. For the round trip in which an heir's leader has itself confirmed, it reported that it served, so the catalog could retire the parents before the takeover. It no longer does.

## Evidence

`testing/models/closing.py` was changed first. It holds in 1,411,240 states with three terms, 406,332 with two closings, and 225,264 with a resale. Both broken variants fail.
They are planted bugs, with two more for the heir and for old disks.
