# The chart runs removed hosts

**This is open.** No fix has been tried yet.

**Found** by an independent check of public bug reports and outside documentation.

**How it shows.** After `host remove`, the Helm chart still renders that host's pods, and its disruption budget then allows no eviction.

**Cause.** The chart renders every host in the cluster file, and neither the file nor a value says that one has gone.

**Expected to fail:** [`chart-runs-removed-hosts.py`](../../testing/defects/chart-runs-removed-hosts.py).
