# The safest layout, and other warnings that became defaults

**Problem.** The documents said that a group's replicas go to different zones. Given zones of three hosts, one and one, `init` chose groups of five,
so one zone had the majority of the catalog and of every decision group, and it said nothing. Groups of three would have survived any zone.
`testing/defects/init-puts-majority-in-one-zone.py` showed that. Reading the code for more of the kind found these:

- Five `--coordinator-hosts` gave three coordinators, and left two hosts empty.
- `--coordinator-replicas 12` on three hosts put four replicas of a group on each, which the documents rule out.
- Coordinators' hosts that were all in one zone passed, beside stores in three.
- With two zones, each had the majority of some groups, so the loss of either stopped sales.
- `db1` and `DB1` passed for two hosts, and `east` and `East` for two zones.

The cause was one: the sizes were chosen from the number of hosts, the placing was greedy, and nothing looked at the result.

| option | verdict |
|---|---|
| A formula for when five is safe | Mends the one case. It has to mirror the placing, and says nothing of options that the operator gave. |
| Warn, and write the file anyway | The layout cannot be changed later, and scripts read no warnings. |
| Refuse whatever depends on a zone | With two zones every layout does, and two zones are an ordinary installation. |
| **Place a few candidates, compute what each survives, and take the best** | Chosen. What is printed comes from the finished cluster file, so it stays true if the placing changes. |

Surviving a zone ranks above surviving a second coordinator, because an operator who names zones expects their hosts to fail together. With three zones
or more, a layout that needs one of them is refused. With two, one zone gets every majority. That loads its hosts twice as heavily, and lets the other zone fail.
Groups of three may now overlap, so the number of coordinators need not be a multiple of three: otherwise five coordinators in uneven zones would have no safe layout.

The property test draws 1,500 sets of hosts and options. It works out by counting what the best layout would survive, and demands just that.
Then it takes hosts and zones away from the file, to check each printed sentence.

Each node's zone is a field of its entry, and not a table by host, so that it outlasts a change of address. Like addresses, zones are no part of the fingerprint.

## The memory budget

Each node took up to half of its machine, however many nodes the machine had. The cluster file shows which nodes share a host, so that half is now divided among the host's replicas.
A share never falls below 832 MiB, since a replica cannot keep to less: the node warns instead. A container's limit is divided too. Whether it is shared cannot be seen from inside, and too small a cache is the cheaper mistake.
The limit on clients' connections is not divided. Applications connect only to coordinators, so dividing it would have reserved most of it for store nodes that have no use for it.

## When `bench --cluster` needs consent

A run can overload a cluster, and its ledger entries stay for ever. But fault tests and scripted measurements call it unattended, and repeatedly.

| option | verdict |
|---|---|
| Always ask | Every script would pass `--yes`, also the one that is later pointed at production. |
| Ask unless the cluster is empty | The second run of a series would ask, and so would a fault test that has its own clients. |
| Remember consent in the cluster | The likeliest accident is a cluster that was measured and then went live. |
| **Ask unless it is on loopback, is empty, or was empty at its first run and has no application's token** | Chosen. |

That missed a cluster without tokens that was measured when empty, and then given real data. So [its rows are now read too](bugs/bench-writes-to-real-data.md).
