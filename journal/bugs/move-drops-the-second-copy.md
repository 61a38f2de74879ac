# A planned move took away one of two copies

**Found by** an independent check of suspected losses, on 372662da.

**How it showed.** One replica of the seats was cut off from its two peers, and a seat was sold. `host remove` shut out one of those two, and the other lost its disk before the newcomer had a copy.
The shard waited, and the only vouches that ended the wait sold the seat again. The node that was shut out still had the sale.

**Cause.** The planner asked only that the other members be *sound*, which a disk is however far behind it is.

**Fix.** For every kind of move and of group, a member counts only if it is *in step* (`Census::is_in_step`): it names the present leader and term, that leader has its acknowledgment of all that was replicated a second ago,
and both have answered in the last 0.3 s. That holds for the replacement of a silent holder too, since a leaving node passes for silent as soon as the catalog alone cannot hear it.

| who tells that a follower lags | verdict |
|---|---|
| The follower, by the end of the log that its leader's messages name | Those messages wait behind the entries that it lacks. |
| The catalog, by indexes in the reports | A new field would protect nobody until an upgrade was finished. |
| The leader, by leaving it out of the members that it `hears` | Chosen. No encoding changes. |

A replica can still fall behind in the last second. So [the former holder's copy now stays usable](../bequests.md) until the group can do without it.

**Cost.** A removal waits for as long as another replica lags. A member that lags for 30 s on end, and cannot reach the catalog either, is now replaced.

**Tests.** `moves::no_member_moves_while_another_lags` and `moves::nor_while_one_hears_its_leader_but_gets_no_entries`. The rest of `moves` has the last second, as on real processes do `former-holder-has-the-last-copy.py` and `move-outruns-a-fresh-cut.py`, with which an independent check got past the guard alone. [The script](../corrected-checks/a-move-that-is-put-off.md) now goes on although the move is put off.
