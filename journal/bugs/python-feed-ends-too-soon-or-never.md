# Python's feed ended while coordinators were well, and outlived its client

**Found by** two independent checks of the clients, in 0.4. The other four clients had none of these.

| script | how it showed | cause | fix |
|---|---|---|---|
| `python-feed-ends-at-one-frozen-coordinator` | With a timeout of a second, the feed ended at one frozen coordinator. | The first try took all the time. | A page has at least 2.5 s, which is two tries. |
| `python-waits-for-cut-off-coordinators` | Four neighbours were cut off. Reads took up to their whole timeout, and the feed ended. | A read that is slow goes nowhere else while its coordinator passes `/healthz`, as one does that is cut off. | It asks `/readyz`. |
| `python-feed-outlives-its-client` | A follower went on after `close()`. | Nothing looked at that. | The feed raises `Unavailable` before its next page. Other calls still work on a closed client, as programs may rely on. |

**Tests.** The last two in `tests/test_client_firewall.py`, and `test_a_feed_ends_when_its_client_is_closed` in `tests/test_client_misuse.py`.

**Cost.** A slow read is also sent to the others while its coordinator is not ready for any reason.
