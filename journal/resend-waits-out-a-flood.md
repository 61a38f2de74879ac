# A client that only resends waited out a flood

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** An independent check flooded twelve coordinators with `resolve` calls. One client, which only sent its commit again, timed out 19 times over 6.4 s, and "committed" as soon as the flood
ended. The next longest waits were under 4 s, and `resolve` itself took 2.0 s at most. It was seen in one run of two.

**Cause.** Not known. A commit that is sent again probably has to fit in [the small share that commits keep](resolve-flood.md) during a flood, though it only asks for an outcome.

**Tried.** Nothing yet.

**Expected to fail, in some runs:** `test_recorder[resend-waits-out-a-flood]`, in `tests/test_known_issues.py`.
