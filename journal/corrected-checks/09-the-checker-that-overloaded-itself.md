# The checker that overloaded itself

On `e21d002` the independent check stopped because a restarted node gave no answer for 60 s. A second process then asked the
same nodes during the same fault:

| checker | machine | it saw all 108 restarted nodes within | the second process did within |
|---|---|--:|--:|
| as it was | quiet | 20.9 s | 4.1 s |
| as it was | 80 busy loops | **never: the failure again** | 6.9 s, and 5,511 answers to 5,511 questions afterwards |
| repaired | 80 busy loops | 2.3 s | 2.4 s |

So the test was wrong. TLS handshakes after timeouts saturated its one thread, and starting nodes by copying its process stalled it
for up to 2.8 s. Each change below was reviewed by someone who wrote neither it nor the system.

| change | as strict? |
|---|---|
| `bed854e`, `951a92e`: nodes are started without a copy, and TLS is done in other processes | Yes. No timeout, rate or seed changed, and the extra hop counts against the cluster. |
| `8e9e4d6`, `8d42c9d`, `793a6af`, `1970af5`: overflow, `stale` with a limit, digests of secure nodes, a decision group on old disks | They add. The last reorders one new suite's faults. |
| `d023ff3`: new faults, after the old ones in one run | **No.** They wipe two replicas in three, which hid any divergence from the digests at the end. `68923e1` gives them runs of their own. |
| `1bc1dce`: starvation as one more kind of fault in the simulator | **No.** It changed the other faults of every seed. With dice of its own it could still cut another pause short, as a further review found. It now leaves those alone. |
| `415313a`: two new scripts' pauses cut from 200 to 120 ms | **In part.** One had covered something at 200 ms. Both now run at both. |
| `c54e1ac`: a new script holds more, and for longer | Stricter. It had missed its planted bug. |

The repaired check then found two faults in the system: [starved leaders](../one-placement-policy.md#before-the-policy-a-leader-that-is-starved-of-cpu), and
[a new leader that gave way for nothing](../one-placement-policy.md#before-the-policy-a-leader-that-is-partly-cut-off). Both were fixed there, and the failing runs repeated unchanged.
