# Three round trips

Each was reviewed by somebody who had not written it, by reading.

| change | why | review |
|---|---|---|
| The test that two kinds of wave take turns is gone, and an abort's urgency is `Soon`, not `Now` | There is one kind of wave now. | As strict. The reviewer asked for undo's latency to be reported beside the gain, since an abort may now wait for a wave. |
| Three planted bugs were adapted to the new commit path | The code that they edit had changed. | They still plant their bugs. The same review [found an anomaly](../timestamps-beside-the-votes.md) in the new code. |
| A finish says whether it is urgent, and the test of waves follows | Only aborts that free a guarded key go early. | As strict. The reviewer asked for a test of which aborts are marked, which was added. |
| The generator has the first cores, not the last | [The disk's interrupt](../fencing-the-generator.md) is on the last. | Every role keeps its number of cores, and the interrupt now falls on the servers. |
