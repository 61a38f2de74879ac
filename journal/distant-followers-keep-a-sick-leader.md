# Followers that are far apart keep a sick leader

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** Followers with a round trip of 350 ms between them do not replace a leader that is seconds late.

**Cause.** A follower stands against a late leader only if its own pre-votes are answered within 200 ms. See [a late leader](a-late-leader.md).

**Tried.** Nothing yet.

**Expected to fail:** `known_issues::a_sick_leader_is_replaced_though_its_followers_are_very_far_apart`, in the simulator.
