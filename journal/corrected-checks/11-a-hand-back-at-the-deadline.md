# A hand-back at the deadline

Seed 733001800219 failed on `bd8a76d`, one in 56,300. One shard waited for an operator, so the check ran until its deadline, and
at that instant another shard was between two leaders: it was being handed back to its preferred one, having served for 4.9 s.
The check now accepts that if the shard held no overdue keys at the last poll, and its preferred leader serves within 300 ms of it.
An independent review agreed, from the code, and found that such a shard's keys would have lost their own five-second limit. That was
put right. Keys taken in the last 100 ms before the handover are seen only by the later check, and no script reaches this excuse.
