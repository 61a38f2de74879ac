# A compaction stopped once its first merges had freed enough

**Fixed.** **Found** by `value_logs::disks_that_another_program_fills_get_back_the_room_of_overwritten_values`, when [other timing](../fixed-costs.md) changed a table's layers. It has not been tried on real processes.

**How it showed.** Of three replicas on full disks, two shrank from 3 MB to 0.28. The third stayed at 1.35 MB, with eight old layers of dead values. It had room, and served.

**Cause.** Where a merge of the whole table does not fit, the newer layers are merged first. The whole merge then began only if space was still low.

**Fix.** A compaction that is due also begins as soon as the whole merge fits. That script shows it.

**Cost.** A disk that is low only for a moment now has its table compacted once all the same.
