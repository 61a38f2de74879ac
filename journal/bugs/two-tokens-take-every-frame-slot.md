# Two tokens can take all of a coordinator's slots for frames

**What you would see.** Two tokens keep idle connections that have had bursts. A third's connection is then cut when it sends a burst of its own.

**What to do.** Revoke one of them. Otherwise their connections are asked to close after 60 s.

**Open.** [Each token may have three quarters of the slots](idle-connections-keep-frame-slots.md), and there are no quotas.

**Expected to fail:** `limits::stranger::tests::nor_can_two_tokens`.
