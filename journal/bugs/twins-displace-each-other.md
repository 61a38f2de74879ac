# Two machines that run one node keep displacing each other

**Open.** The documents gave it as a shortfall, and a review of them against the promises counted it as a bug.

**How it shows.** A node is replaced at a new address, and the old machine starts again. Each logs `another machine or disk has taken this replica's place`, catches up, and takes the place back, up to several times a second. The group sells meanwhile, with that replica often missing.

**Cause.** A machine that hears of [a later generation](replaced-machine-returns.md) rejoins as after any loss of data, and so takes the next one.

**Towards a fix.** Not tried: a node that is displaced twice while it runs exits.

**Expected to fail:** `test_one_of_two_machines_that_run_the_same_node_gives_way_for_good` in `tests/test_open_bugs.py`.
