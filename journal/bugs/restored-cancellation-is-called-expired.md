# A restored cancellation was called expired

**Found by** an independent record of clients' calls.

**Seen.** After a restore, an administrator's `resolve` of an id that its application had cancelled got 410.

**Cause.** That call logs a second cancellation, for all applications, and was answered from it. After a restore such a record stands for an outcome that may be lost.

**Fix.** It is answered from the application's own outcome, when the gateway asks again.

**Test.** `archived_histories::a_cancellation_from_before_a_restore_stands_for_an_administrator_too`. The script is `testing/defects/restored-cancellation-is-called-expired.py`.
