# A saved witness was born after its date

`test_an_upgrade_without_a_reboot_finds_every_disk_current` failed once on a busy machine, after witnesses had come to be [told from copies by their files' births](../bugs/copied-witness-speaks-for-an-old-disk.md).
One replica doubted its disk.

The test writes each witness as the release would have left it. But it read the clock first and then made the file, whereas the release makes the file before it writes any record.
So now and then the file was younger than its date, which is just how a copy looks. That cause is inferred from the code, since the file was not kept.

The test now makes the file first. Nothing that it demands has changed.

**An independent check** read the change and the node's rule, and did not reproduce the failure. The old test was wrong: a witness of the release counts as a copy if its file was born at all later than its date, and the test allowed that.
The new one is as strict. Its records, its 100 ms and its assertions are the same.
