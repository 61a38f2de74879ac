# The Python client hid a failure's cause behind a timeout

**Found** when `test_a_store_node_does_not_pass_for_a_coordinator_on_its_host` failed once in seven runs under load.

**How it showed.** Every try was refused for a certificate, and `Unavailable` said only `ConnectTimeout`.

**Cause.** The message was that of the last try, which may have had a millisecond.

**Fix.** A later try that times out at the call's deadline leaves the message as it is.

**Cost.** None.

**Test.** `test_a_last_try_that_runs_out_of_time_does_not_hide_the_cause`.
