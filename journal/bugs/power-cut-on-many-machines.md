# Buyers gave up after a power cut of 54 machines

**Open, with no test.** In [the runs on 54 virtual machines](../runs/scale.md), buyers waited for 6.8 s after one power cut, and 347 gave up after another. On an earlier build 36,722 did.

Those waits include the seconds before the nodes started, so they do not show by how much the five seconds were missed. The cause has not been traced, and may be that of [slow-start-at-the-peak](slow-start-at-the-peak.md).
`testing/spread` sets the scene, but needs those machines.

On `ee2b38bd` [nobody gave up](../runs/separate-machines-after-0.4.md#faults-at-the-peak) in one run, whose nodes were started within 4.1 s. The longest wait was 9.4 s, so a slightly longer outage would lose buyers.
