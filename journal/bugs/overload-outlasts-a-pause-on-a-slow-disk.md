# On a slow disk, an overload outlasts the pause that caused it

After one stoppage, commits could take a second or more, and a third of the buyers could still be giving up 40 s later, at a load that was carried before.
It takes coordinators that share a slow disk, and one application with the Rust client. No run lost data or gave a wrong answer.

**Found by** an independent check of release 0.4 at its limits.

**How it shows.** `testing/defects/overload-outlasts-a-pause-on-a-slow-disk.py` runs the default twelve on one disk of 2,000 syncs a second. It offers 9,000 sales a second, and stops every node for 5.5 s.

| | groups in use | a commit takes | buyers who gave up |
|---|--:|--:|--:|
| Before | 2 | 130 to 150 ms | None |
| From 25 to 40 s afterwards, in four runs of four | 4 to 11 | 0.6 to 1.8 s | 43,000 to 56,000, of about 135,000 |

A fifth run was watched from 65 to 80 s, and was sound by then. Release 0.3 passed its one run, with commits of 60 ms.

**Cause.** A backlog fills the client's windows, so `Routes::open_groups` spills over from two groups to four. Those make twice the syncs, which takes commits beyond 250 ms. Every window then shrinks to its least,
and one that small is always full, so the client stays with four. The coordinators open no groups on a strained machine, but the client does not ask them.
[A gateway's doubt](slow-commits-keep-all-groups-open.md) adds to it: when entries are rare, a leader's own gateway waits over 100 ms too.

In one run each, the script passed with the client held to two groups and the doubt patched out. With only the doubt patched out it failed, in four groups.

**Fix.** The spill is deleted: the client uses as many groups as the coordinators name, however full their windows are.

**Test.** `a_load_of_85_percent_is_carried_again_after_a_stoppage`, in `crates/client/src/simulated/stoppage.rs`. It has [the real client and simulated nodes](../the-client-in-the-simulator.md).
With the spill, four groups were in use from 5 to 15 s after the stoppage, where two had been. CI does not run the script, which takes 15 GB. On `4a3fc998` it passed five times in a row, with waits of about 123 ms.
