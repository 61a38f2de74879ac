# `explain` said less than `lookup`

**Found by.** An independent check that followed the guide, on release 0.4.

**How it showed.** It dropped the failed operation. To a `monitor` token it gave four reasons for having nothing, and none was the true one.

**Cause.** `describe` ignored `op`, and had one text for every missing explanation.

**Fix.** It prints the operation. For an unknown id on a secure cluster it first says that the id may be another application's.

**Test.** `test_the_command_names_the_operation_and_whose_ids_it_sees` in `tests/test_explanations.py`.
