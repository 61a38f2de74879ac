# Checks that took `ca.crt` for every node's authority

**What changed.** Those that call store nodes, or join two sets of authorities in a `rekey`, now read `nodes-ca.crt`. A count of the key files went from 15 to 16.

**Why.** [`ca.crt` no longer vouches for store nodes](../bugs/store-node-poses-as-coordinator.md). `nodes-ca.crt` has exactly what it used to have.

**As strict?** Yes. No other assertion changed. The three tests that a client refuses a store node would have passed for the wrong reason with `ca.crt`, or failed on the message. They still reach the client's check of the name.

**Review.** An independent check by a model that wrote none of it accepted 9e53edfb as equally strict. It ran the changed Python tests and scripts, and read the rest.
It remarked that the checks of `rekey` put the stores' authorities in their joined `ca.crt`, which the documents do not, and that three scripts no longer run on earlier builds.

The harness for saved clusters had been missed, and failed on restored ones. It now trusts the cluster file's authority, which is the same text. Another reader accepted that line.
