# `cancelled` after a restore

Two checks allowed [a wrong answer](../ids-after-a-restore.md).

- `an_archive_outlasts_killed_leaders_and_archivers_and_restores_one_instant` demanded `cancelled` for an unsent id of the present date, just after a restore.
  The old cluster could have committed that very id. The test now demands "expired", that the id can then not commit, and that another new id commits and resolves as committed.
- The simulator's restores accepted `cancelled` for any id that was dated ahead. They now accept it only as the id's own outcome, and ask about two more ids: one whose date has just come, and one at the limit.

**Review.** An independent check read both. The first test still allows one answer to each question, and asks three more. The simulator accepts fewer answers than before.
No cluster in these tests outlives the three hours, so only a unit test shows that `cancelled` comes back. Surface case 38 of the promises gets the wrong answer from `d786d35b`, and the right one since.
