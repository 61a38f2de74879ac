# `bootstrap` took silence for a new cluster

**Fixed.** Reading found the first way in. On `a1c49abf`, each of these formed a second, empty cluster, which sold a paid seat again.

| the empty disks belong to | and the data is | now |
|---|---|---|
| The first hosts, which had all been replaced | On their successors, which are down | Every node of the file must answer, spares too. |
| The same, and the operator has the first cluster file | On nodes that this file lacks | No coordinator's own file may list a node that the operator's lacks. |
| A restored cluster, whose directories have not been moved in | Where the restore wrote it | A file with a restore's mark is never bootstrapped. The nodes refuse too, since the operator's copy may lack it. |

**Cause.** The command dates from when a group's members were fixed, so that [their disks were all the evidence](../telling-new-disks-from-lost-ones.md).
It had since learnt to refuse on news of a later layout, but went ahead without any. It also gave the coordinators only a second for that news. It now takes it from any node's status too.

| option | verdict |
|---|---|
| Every node that might hold a replica must say that it does not | Chosen. The manual already asked that every node run. |
| Only the coordinators must, since spares hold no catalog | A silent spare may have the last copy of a shard, which is proof enough of an earlier cluster. |
| `bootstrap` marks the cluster file | A stale copy has no mark, a chart's file is read-only, and scripts that wipe a test cluster form it again. |
| A cluster keeps calling its removed nodes, to tell them so | It does nothing while the cluster is down, and those addresses may be somebody else's by then. Not built. |

**Where it ended** until [the last two were built too](first-hosts-form-a-twin.md). If all the first nodes are on empty disks, and they and the operator all have a file from before any host was added, every byte within reach is as on the first day. `bootstrap` then forms a new cluster.
In a secure one, no application's token works there.

**Tests.** `testing/defects/bootstrap-forms-a-twin.py`, and `mishaps::bootstrap_forms_nothing_while_the_data_may_be_elsewhere`.
