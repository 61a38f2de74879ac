# An upgraded cluster heals into one zone

**This is open.** The upgrade now has a step that avoids it, which worked in one run. Without that step nothing protects the cluster.

**Found** by an independent check of upgrades and permissions.

**How it shows.** A cluster that f7c2f21 made knows no zones, so healing can put a shard's majority in one. The loss of that zone then stops its sales.

**Cause.** f7c2f21 placed replicas by zone, but recorded none. `Zones::allow` takes hosts without a zone to be in the same one.

**Expected to fail:** [`upgraded-cluster-heals-into-one-zone.py`](../../testing/defects/upgraded-cluster-heals-into-one-zone.py).
