# A resent cart dropped its later changes

**Found** by an independent check of the clients and commands, on `8d7ad85c`, in two runs of two with a passing control.

**How it showed.** A cart lapsed during a replay of `undone.jsonl`. The manual said to send its line again, which overwrote its later changes, whose charges stayed.

**Cause.** A timer fires by the clock, and a replay has its own pace. [The earlier fix](replay-overwrites-a-lapse.md) marked the lines that a timer could overtake, but not for a timer that was later cancelled.

## The whole kind

We went through each way in which a timer can begin and end, and through what a line can depend on.

| case | went wrong | now |
|---|---|---|
| A line sets it, and a later one cancels it | It lapsed, as above. | Postponed. |
| A line sets it, and it fired | It fired early. The lines in between were marked, or aborted on their conditions. | Postponed. Its own line does its work. |
| A line sets it, and it failed on a check that a later line made false | It fired before that line, and freed a seat that was then paid for. Nothing was marked. | Postponed. A failure has no line, so the restore takes it from the branches. |
| It is from before the instant, and fired later | It fired at the start, ahead of every line. | With `--for-replay` it is `failed`, and waits for its line. Otherwise marked. |
| It outlasts the archive | Only its writes were compared with the lines' writes. | So are its checks, and the lines' reads, scans and balances. |
| Its name was used before | With a bad cancellation left out, the next buyer's cart was aborted, but his payment cancelled the first buyer's timer and took her seat. | That payment is `unchecked`. |

**Options.**

| option | verdict |
|---|---|
| Mark the lines for cancelled timers too | Nearly every cart's lines would be marked, and the operator would have to put them in order by hand. Not built. |
| The longest delay, ten years | The first plan. But if the cancelling line is the bad one, the operator needs the delay that was asked for, and a line has no room for another field that `send` would take. |
| Add a round 10^11 ms | Chosen. The digits still show the delay. |
| Always stop the restored timers that fired later | Whoever restores without a replay would have carts that never lapse. A restore cannot know, so the manual's step gives `--for-replay`. |
| A switch in the nodes that holds every timer | It would also cover timers that outlast the archive. But it needs a restart or a new record, and one that is forgotten stops every lapse. Not built. |

**Cost.** A cart whose last line is aborted or left out keeps its seats until the manual's last step, where it used to lapse. Programs that renew a timer, or use its name again, get more `unchecked` lines.
A restore keeps the hash of each name that the list ends.

A review found that the manual of `c05bddb9` would leave such a cart in silence: its last step looks only for `failed` timers, and no alert is raised. So `send` now warns with each postponed timer that it sends.
Two ways to make it automatic were not built. Closing lines that set each leftover timer again would double a cart's lines, and the list would no longer be the commits. A mark on the cart's line would have a careless loop drop that sale.

**Limits.** A timer that outlasts the archive is only marked, and counts its delay again. The manual has the operator wait for open carts, so those are the long ones.
What a program knew without reading it is not in the log. If a hold is aborted, its buyer's next line can pass `equals "held"` on another's, so the manual says to leave such lines out.

**Tests.** The last four in `tests/test_undone_commits.py`, and [`resent-cart-drops-its-changes.py`](../../testing/defects/resent-cart-drops-its-changes.py).
