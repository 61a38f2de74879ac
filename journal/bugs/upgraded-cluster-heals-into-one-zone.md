# An upgraded cluster healed into one zone

**Fixed.** **Found by** an independent check of upgrades and permissions.

**How it showed.** A cluster that f7c2f21 made knows no zones. While one host was away, healing put a shard's majority in one zone, and left it there. The loss of that zone then stopped its sales.

**Cause.** f7c2f21 placed replicas by zone, but recorded none. Hosts without a zone all looked alike.

**Fix.** In a cluster from such a file, a replica goes back to its first host once that answers again. Meanwhile the group has its two other replicas where they were, and one more, so it survives all that it would have without healing.
It goes back at once the first time, and after ten minutes from then on, so that a host which keeps failing is not copied to again and again.

| option | verdict |
|---|---|
| Work the zones out from who shares a group | Too little is known: six hosts and four groups can fit two different sets of zones. |
| Work them out from the order in which f7c2f21 dealt its hosts | Right only for three zones of equal size. |
| Heal nothing until the zones are named | A cluster that has none could never say so. |

**Cost.** A second copy after each such healing, also where there are no zones.

**Limit.** What an operator orders (`host remove`, `store add`, a split) still goes by the zones in the file, so [the upgrade](../../CHANGELOG.md#upgrading-2) keeps its step that names them.

**Tests.** `homes::where_zones_may_be_unrecorded_a_replica_goes_back_to_its_first_host`, and [`upgraded-cluster-heals-into-one-zone.py`](../../testing/defects/upgraded-cluster-heals-into-one-zone.py).
