# An emptied decision group was ignored in its old term

**Fixed** from cluster version 17. **Found** by an independent check of upgrades and healing, in a random sequence of losses.

**How it showed.** A shard changed its leader, and got no commit from a decision group before that group lost its disks. The operator ran every vouch that `status` offered. If the group then had the term that it had before, each of its commits on that shard got `unavailable`, while `status` said "all sound".
In any other term `status` could say so too, and the shards then halted at the next sale.

**Cause.** A shard learnt that a feed had gone back only from a request to prepare. In the term that its takeover had read, it took such a request for a late one, and dropped it.

**Fix.** A decision leader that has been vouched for tells each shard that is ahead of its feed, until none is. The shard's leader hands over, and its successor halts, so `status` asks for the next vouch at once.
Moving the group to a later term, as first proposed, would have cured only the first symptom.

**Cost.** One new message, sent only after an accepted loss.

**Tests.** `losses::a_shard_halts_as_soon_as_its_decision_groups_loss_is_accepted`, and [`emptied-group-is-ignored-in-its-old-term.py`](../../testing/defects/emptied-group-is-ignored-in-its-old-term.py).
