# A lone newcomer passed for rebooted

**Fixed.** It came with [bequests](../bequests.md), was in no release, and remained of [the first such find](emptied-newcomer-passes-for-rebooted.md). **Found by** an independent check of the fixes for moves and vouches.

**How it showed.** A decision group's new replica lost its disk during a move, and started while both of its peers were down. It took the former holder's files, and a vouch for it then lost commits without needing `--accept-loss`.
The catalog, a shard and a group of five did the same. So did a newcomer that had joined by a vouch, beside the one peer that had missed that.

**Cause.** Inherited files counted as rebooted until some peer told of an earlier life. So silence passed for proof that there had been none.

**Fix.** They count as lost until every peer has answered without telling of one, at most a minority of them from bad disks, while the layout still has the holder as new.
`status`, both kinds of vouch and the roll calls of other groups all go by that one rule. A replica knows inherited files by their having no generation of its tenure, so it outlasts restarts, and no format or message has changed.

| option | verdict |
|---|---|
| Inherit only once every peer has answered | A shard whose leader's machine has gone could no longer refound itself, which is safe since the feeds check its log. |
| The former holder gives its witness only once | A newcomer that joins in the usual way never asks for it. |
| Hear enough peers to meet the majority that logged the newcomer's generation | One that joined by a vouch may have told a single peer. |

**Cost.** If a peer of a coordinator's group is gone for good while its newcomer has only inherited, the vouch needs `--accept-loss`, and records a loss, though nothing may be lost.

**Assumes** that some peer which knew of the first life still has its disk. One that joined by a vouch, and whose only such peer has lost its disk too, is [a majority on old disks](unnoticed-old-majority.md).

**Tests.** `moves::nor_if_no_peer_can_tell_it_of_its_first_life`, the one after it, and [`lone-newcomer-passes-for-rebooted.py`](../../testing/defects/lone-newcomer-passes-for-rebooted.py).
