# Halting, and the catalog's fences

An independent review of `bfbbf96..e4563a5`, by someone who wrote none of it. No change can hide a lost,
torn or misordered commit.

| change | was the test wrong? | as strict? |
|---|---|---|
| A shard on old disks must halt, and is then vouched for | Made so: the system no longer goes on unasked | **No**; restored. It had 5 s to get past its fence, and was given up to 7. It has 5 again |
| A commit that fails its replay halts every leader | Yes: it demanded that a commit be dropped | **No**; restored. An election had 2 s, and was given up to 7. Each of three has 2 again. It also shows that the feed keeps the commit |
| Both: a halted shard serves nobody | New | **Nearly.** A refusal such as "taken" would have passed, and no longer does |
| `a_shard_follows_a_feed_that_has_gone_back` uses a term twice | Made so: its old story now ends in a halt | Yes. It keeps every demand and adds the alarm. The old story is `a_shard_halts_when_a_decision_group_has_forgotten_its_commits` |
| `faults.rs`, `traitor.rs` | No: only shared helpers, and a message's new shape | Yes. The traitor now forges a reminder to the catalog too |
| Four planted mistakes | They broke code that has moved or gone | Yes: the same mistakes, and the same tests |
| A shard that awaits a stuck catalog is excused, with no edit to the test | Made so | Yes, but **the product promises a little less** |

**The excuse.** A stuck catalog already excused every new commit. Outcomes are still demanded, and the shard must
hold no keys. What goes is a read at an earlier snapshot during that wait, and the use of a shard whose new leader
reaches the decision groups but, even through its followers, no replica of the catalog. Refusals are allowed while
machines are cut off. A script now shows from outside that outcomes can be had meanwhile.

**One test had gone slack untouched.** `stage-in-any-term` was no longer caught: the repeated request in its story
is now turned away for a second reason, its feed's end. That story stays, and another brings the copy
before the commit is logged, when only the term can tell. Two more were tightened. `replay-confirms-reads` was caught
only if a follower won an election, which its story now demands. And `catalog-not-fenced` merely made its script lose track;
now the stale read catches it.

**The protocol.** No wrong read was found. Two scripts showed a healthy shard
[changing leader for nothing](../a-whole-group-on-old-disks.md), which is fixed. Two things were found only on paper, and remain:

- A deposed leader that wakes in the middle of its takeover can halt, and raise the alarm until it steps down. It must
  ask a replica that has just restored a checkpoint from before its successor's fence. The shard is not affected.
- A partly cut-off leader may give way to a follower without knowing whether that one reaches the catalog.

**`leaders_return`**, a new check in `testing/independent`, was read before it was final. It first gave a preferred leader
10 s, and failed when one that had given way as the whole cluster started stayed away for 30. The requirements promise no time, but
the operations page said two seconds after a restart, so the check was right and the page has since been narrowed. The needless
handover was [dealt with later](../one-placement-policy.md#before-the-policy-a-leader-that-is-partly-cut-off). Two seconds after a single restart is stricter than before. Otherwise it allowed 60 s, which was looser than
the page's 30 and 2, and now allows 33. `true_staleness` was briefly weakened (`2694183`); then the system was fixed (`49dee48`)
and the check restored (`8193ea5`).
