# Reading bodies back, on real processes

A model that wrote none of [heads apart from bodies](../heads-apart-from-bodies.md) tried to break it, on four cores of a busy machine. No body was lost or changed. It found [one bug](../bugs/hung-shard-fills-coordinators.md), of memory and time.

Writers sent orders whose content follows from their keys, of up to the largest size, and each was compared at the end. Each row is one run, unless it says otherwise.

| what | result |
|---|---|
| Groups of twelve at 1,000 checkouts a second, with an archiver and a reader of the feed. In turn: the decision leaders and a shard's leader killed together, twice; everything killed; a coordinator emptied; a split and a merge with such kills; two disks of a shard emptied | Sales stopped for 2.4 s at most. The audit was clean. The stores, the feed as it was followed, the feed from its beginning and a restore had every order. The restore equalled the cluster, row for row. |
| Groups of six. While the seats' disks hung, two coordinators came back, one of them empty. The other four were then emptied, two at a time, and the seats' nodes restarted. Twice: after 200 MB of orders, and after 45 | All 2,528 and 902 unlogged sales came back, in 0.7 s. Which replicas copied a table and which a peer's log was not recorded. |
| Checkpoints while the seats' disks hung for 12 s, under 40 MB/s of orders that do not pack | Checkpoints went on, and other commits waited 0.4 s at most, as in c05bddb9. With every coordinator restarted as well, the next sale took 2.5 s. |
| `testing/promises` with `CHANGE=true REPLICAS=6 RATE=0.01 TRAFFIC=0.1`, for six faults among its splits, merges and refoundings | Every promise held, and all 72 planted violations were caught. |
| Six coordinators upgraded host by host from c05bddb9 under load, with `upgrade finish` and then a double kill | Readers of the feed from both builds had every order, once and in order. c05bddb9's archiver stopped with "this needs a build of cluster version 18". This build took up its archive. That one and one that ran throughout each restored the cluster, row for row. |
| c05bddb9's `archive verify` and `restore` on new archives | Both exit with 1, and say that they need version 18 or that a file "was written by a later build". |

**By reading.** A checkpoint that unpacks over several turns waits for nothing but turns, which a coordinator takes at least every 25 ms, and each unpacks at least one entry. A packed annex is a slice of its own entry.

**Not tried.** The peak's load, TLS, S3, and an id that expires on its way to the log, which a script covers. An earlier archiver that reads a new entry before it hears of the new layout would stop with a panic, by reading, and write nothing. That was not seen.
