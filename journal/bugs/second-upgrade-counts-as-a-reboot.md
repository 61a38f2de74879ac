# A second upgrade counted as a reboot

**Found** by an independent check of the fixes for lost commits.

A node that was upgraded, rolled back and upgraded again doubted its disk. The release writes its record over ours without shortening the file, and the remains passed for another file's birth. It was never released.

[The first bug's page](copied-witness-speaks-for-an-old-disk.md) has the fix and its tests. The script is [`second-upgrade-counts-as-a-reboot.py`](../../testing/defects/second-upgrade-counts-as-a-reboot.py).
