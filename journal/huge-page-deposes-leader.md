# A shard never finishes a takeover whose commits each take seconds to arrive

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** On links of 10 Mbit/s, a shard that restarts with three unlogged commits of 3 MB had not served after 45 s, and was in its thirtieth term. At 50 Mbit/s,
five such commits took 6.4 s, where their bytes need 2.4. Commits of 250 KB are no trouble at 10 Mbit/s.

**Cause.** Not known. [Pages no longer pile up](takeover-asks-jam-links.md), but a commit is never split, so one page fills a link for over two seconds. The leader is replaced meanwhile, and
its successor begins again. It may be that it hands over because the coordinators seem out of reach.

**Tried.** Having followers fetch a page from only one replica, which is kept. Not asking the followers for two seconds after a direct answer. Neither changed the result.

**Expected to fail:** `testing/defects/huge-page-deposes-leader.py`.
