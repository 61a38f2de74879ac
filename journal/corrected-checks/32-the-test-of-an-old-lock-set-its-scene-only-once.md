# The test of an old lock set its scene only once

`status_does_not_call_a_shard_sound_while_it_has_an_old_lock` failed in one run of four on a crowded machine. It needs a lock that nobody is left to end,
but the coordinators may turn the checkout away or give it up before the test stops them. It now pauses them instead of killing them, and sets the scene
again if every replica of the shard says that it holds no lock. While there is a lock, it demands the same report within the same time.

`status` now exits with 3 while a group cannot serve. `LocalCluster::run` and the Python tests' harness accept that code from `status` alone, and still read its report.
An independent check read both changes, and found them as strict: a `status` that hides a lock still fails.
