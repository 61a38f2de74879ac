# The client's gate, and two changes that had missed their review

| change | why | review |
|---|---|---|
| The unit tests of the client's gate are deleted, and three of its driver's and routes' tests are adapted | The gate [is gone](../a-window-for-each-client.md). | At first rejected: the old tests had held three properties that the new code broke. Starved old calls and impatient callers were fixed, with new tests. **One is given up:** a round trip of 360 ms now holds calls back, and the new test stops at 200. Nor is it still tested that an outage leaves little to resend. |
| The simulator has sick leaders (`be94be1`), and a script and six seeds for the queue of removals (`3b03cca`) | They landed unreviewed. | Approved afterwards, as pure additions. The script was seen to fail with its fix reverted. Random seeds end a sickness when they heal, so only scripts and the chaos run demand the five seconds during one. |
| Admission's unit test of an overloaded shard lets 3 s pass, not 1 s, before it demands a short queue | The rule that shortened it sooner [made a real fault test fail](../a-window-for-each-client.md), and was removed. | Approved as **a deliberate narrowing**, on condition that the simulator's overload scripts, `rush` and two planted bugs pass unchanged. The first 3 s are now bounded too. |
| The test of overloaded windows demands 90% of an equal share, not exactly equal ones | Exactness came from a formula that starved clients. | Approved. The reviewer asked for a client that joins late, which was added. |
| Two tests of expiry expect one tick more | `rush` seed 5054835123842 made an id expire early, and the estimate is now more cautious. | As strict. |
