# The Java client refuses some host names

**This is open.** No fix has been tried yet.

**Found** by an independent check of public bug reports and outside documentation.

**How it shows.** The Java client cannot reach a host whose name has an underscore or a final dot.

**Cause.** `URI.getHost()` is null for the first. For the second, the certificate has the dot, and Java compares the name without it.

**Expected to fail:** [`java-client-refuses-host-names.py`](../../testing/defects/java-client-refuses-host-names.py).
