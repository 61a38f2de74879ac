# A virtual machine that is resumed during sales

Two runs of `testing/drills/resume.py`, which are all that were made. Both passed. The first was on `69f2625`, and the second had the fixes for removed files too.

The guest ran Debian's Linux 6.1 and systemd 252 under QEMU 7.2, in software emulation. It held one coordinator and one replica of the seats, under the project's unit.
Ten more nodes and the generator ran beside it, on the same three cores of a busy AMD EPYC host. All were debug builds, so the times say little about real machines.

| run | decisions forgotten, in log entries | both nodes had stopped after | all replicas were sound after |
|---|--:|--:|--:|
| first | 557 | 0.3 s | 5.5 s |
| | 535 | 1.0 s | 8.2 s |
| second | 420 | 0.6 s | 9.4 s |
| | 541 | 0.6 s | 7.8 s |
| | 502 | 0.4 s | 8.6 s |
| | 490 | 0.6 s | 9.6 s |
| | 496 | 0.4 s | 10.5 s |

Just before every snapshot the guest led the catalog and the seats. It never led a decision group, so only the simulator covers that.

The audits were clean, over 32,898 and 62,771 ids, and no buyer gave up. In each run a pause and a migration under the same id raised no alarm.
After every start, each thread of both nodes ran as the unit's user with no capability.
