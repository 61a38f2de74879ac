# Resumed stores heard their own later lives

`lying::so_it_does_if_every_other_store_has_gone_back_with_it` failed once [another message](../bugs/majority-of-wrong-clocks.md) had shifted the simulator's dice.

**Why the test was wrong.** It exchanged nine machines for their snapshots while some of their heartbeats were on the wire. A trace shows those arriving, at tick 252, at replicas that had gone back to tick 54.
They rightly concluded that they had lost data. The simulator objected, since it had not been told of the exchange.

**The change.** The machines are paused 10 ms before the exchange, so what they have sent each other ends with their later lives, as it does in `Cluster::thaw`.

**Is it as strict?** Its demands are the same, and the resumed nodes have one hint fewer.

An independent check, by reading, accepted it. It noted that the pause also applies to the test before, and that neither now has a heartbeat from a later life.
