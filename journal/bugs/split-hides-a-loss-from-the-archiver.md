# A split hid a loss from the archiver

**Found by** an independent check of upgrades and healing.

**Seen.** The archiver was down while a shard went on from a loss, the loss was cleared, and the shard was split. It returned and took no base, so `restore` refused every later sale for up to six hours, with no alert.

**Cause.** It asked only the present groups for their losses. The retired shard's note had gone with its files.

**Fix.** Once a shard has retired since its base, the archiver audits that base, and takes another if the audit fails. A base after every split would have been simpler, but would copy the heirs whole.

**Cost.** After each split or merge, and at each start until the next base, it reads back the log since the last.

**Test.** `archived_losses::an_archiver_takes_a_base_after_a_split_only_if_that_has_hidden_a_loss`. The script is `testing/defects/split-hides-a-loss-from-the-archiver.py`.
