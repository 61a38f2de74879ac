# A cut-off replica broke a pin

**Found by** an independent check of the operator's tools. A follower could not hear the coordinators while a pin was made. Once it led, reads at the pin got 410.

The cause, the fix and the test are those of [restart-breaks-a-pin](restart-breaks-a-pin.md). The script is `testing/defects/cut-off-replica-breaks-a-pin.py`.
