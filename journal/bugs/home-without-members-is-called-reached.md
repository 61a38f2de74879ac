# `home` said that every group was led in a zone that had no replica

**Found by** an independent check of the operator's tools.

**How it showed.** After `host add` in a new region, `home` to that region succeeded at once. It had ended the earlier homes, so the leaders spread over all the old regions, and `status` said "Every group is led at home".

**Cause.** A group counted as away only if it had a member in a better home than its leader's.

**Fix.** `home` refuses zones in which no group has a replica, and changes nothing. Otherwise it and `status` name the groups that have none.
It still succeeds then, and the alert stays silent: with four zones or more a shard of three cannot be in each, and no wait would change that.

**Tests.** `a_group_with_no_replica_at_home_is_not_said_to_be_led_there` in `crates/cli`, and [the script](../../testing/defects/home-without-members-is-called-reached.py).

**Cost.** None.
