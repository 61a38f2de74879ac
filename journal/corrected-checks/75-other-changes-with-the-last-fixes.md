# Other changes with the last fixes

An independent check found these as strict. The planted `restored-group-stays-in-its-term` now takes out both ways of believing a shard, since the new one covered for the old. The unit tests of samples say that their marks are of their own history, as they were taken to be.
