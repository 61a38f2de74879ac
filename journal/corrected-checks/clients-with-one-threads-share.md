# Clients with one thread's share of the cores

Linux can share the cores by session (`kernel.sched_autogroup_enabled`). The recorder gives each of its 162 nodes a session, and it shared one with the background load.
So on busy cores all the clients together had the weight of one node's thread, and [the load's buyers gave up](../bugs/buyers-give-up-after-a-pause.md) while their generator waited for a core.

**The change.** With `CLAIM=true`, the recorder takes a session of its own, with the weight of about nine threads (`claimCores`, in `testing/promises/machine.go`). `run.sh` stays behind to take signals.

**Is it as strict?** No limit, fault, rate or seed has changed. The nodes get a backlog faster, and a smaller share of the cores. But a wait that the clients caused themselves no longer fails a run, and a fault's backlog ends sooner, so the next fault comes sooner.
Runs with it and without cannot be compared by their waits.

**Why not take the nodes' sessions away?** `starve` relies on them to leave a node a twelfth of a core.

**Review.** It was first the default. An independent check found it as strict for every answer and for the nodes, but looser for the Rust client, which would no longer have to recover while short of CPU.
So it is off, and no run of `repeat.sh` uses it. A pass with it closes no known issue.
