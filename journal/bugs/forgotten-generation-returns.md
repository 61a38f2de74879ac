# A replica takes its own forgotten generation for a rival's

**Open.** `cargo xtask sim --seed 648428401051 --story storm` shows it. It is a false alarm, which costs a vote.

**What happens.** The shard's replicas are nodes 3, 4 and 5.

1. While 3 is cut off, 4 reboots twice, and the shard is refounded twice. Node 4 takes generations 2 and 3, of which only 5 hears.
2. Node 5 goes down, and 4 is given other files. The shard is refounded by 3 and 4, who know only of generation 1. So 4 takes generation 2 again, catches up, and is sound.
3. Node 5 returns with generation 3. That is the earlier by the clock, but has the higher number. Node 4 concludes that another disk has taken its place, and that it has lost data.

Node 4 keeps its files, but does not vote until it has rejoined, for which both peers must answer. The shard can be without a leader meanwhile.
In a trial without the simulator's check for false alarms on that replica, the rest of the run passed.

**Why it is not fixed.** The same evidence shuts out a real twin, so it cannot simply be ignored. Ordering generations by era first might tell the two apart.
That is untried: it changes what is stored and sent, and the model of refounding comes first.

Only this seed tests it, for as long as its timing lasts. If it starts to pass, that alone shows no fix.
