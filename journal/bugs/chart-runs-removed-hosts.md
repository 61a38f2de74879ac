# The chart ran removed hosts

**Fixed.** **Found by** an independent check of public bug reports and outside documentation.

**How it showed.** After `host remove`, the Helm chart still rendered that host's pods, and its disruption budget then allowed no eviction.

**Cause.** The chart rendered every host in the cluster file, and nothing there said that one had gone.

**Fix.** `host remove` ends by adding `# Removed: NAME` to the file for each node. Later commands keep those lines, and the chart leaves those nodes out.
It is a comment because released nodes and Rust clients refuse a field that they do not know. The entries cannot go, since the fingerprint covers the first nodes.

**Cost.** One comment in the cluster file for each removed node.

**Tests.** `test_the_chart_leaves_out_a_removed_host_even_after_another_has_been_added`, and [`chart-runs-removed-hosts.py`](../../testing/defects/chart-runs-removed-hosts.py).
