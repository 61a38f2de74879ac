# Were the corrected checks as strict?

When a fault test fails, the system is to be fixed. If the test was wrong, its replacement must be as
strict, and someone who did not write it must check. This folder has one page for each such change.

A new page is named after its subject, and is listed nowhere else. It says what changed, why the test was wrong,
whether the replacement is as strict, and what the review found. Until there has been a review, it says so.

The numbered pages are the earliest, oldest first. They include [the changes that had no review](14-an-outside-audit-of-every-change-to-a-test.md).
The changes that came with the work on backlogs and overload [share one page](backlogs-and-overload.md).
