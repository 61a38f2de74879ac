# A further fault during a refounding stops the shard

**What you would see.** A shard has lost one replica's disk, and is being rebuilt from another. A second fault comes before the copy is done, and the shard then serves nothing. No answer is wrong.

**What to do.** Mend the machine whose disk hangs, if there is one. Otherwise follow [what `status` says](../../docs/recovery.md).

**Open.** Two seeds show it. The causes are read from their traces, and neither has been tried on c05bddb9, whose runs draw differently.

| seed | what happens | likely cause |
|---|---|---|
| 5000002000202 of `slog` | The founder leads with two guests. One's log hangs for good, and the other comes back empty. The shard serves as soon as the hang ends. | The hung guest still answers heartbeats, so the founder stays leader though its first entry is never replicated. The empty replica cannot rejoin without two sound peers, and nobody founds again. |
| 861994503832 of `cold` | The guest has the founder's first entry, but no table. All three reboot, and two are emptied and put back. The shard waits for an operator, with no decision group refusing it. | The guest stays `CatchingUp`, so the two suspects get no answer from it. Why the whole one does not found again is not traced. |

**Towards a fix.** A founder whose first entry is not replicated within a few seconds could step down, and pass over that guest, as it does for one that stalls before accepting.

**Expected to fail:** `a_founder_turns_to_its_other_peer_when_its_guests_log_hangs` and `a_shard_goes_on_when_its_founders_disk_is_put_back`, in `testing/sim/tests/seeds.rs`.
