# Checkouts nearly stop on a cold cache

**This is open.** It costs time, and has given no wrong answer.

**How it shows.** With a page cache that is emptied 20 times a second, checkouts fell from 16,000 a second to under 4,000, and one waited for 14 s.

**Cause.** Probably that of [cold-commit-starves](cold-commit-starves.md). This has not been confirmed.

**Tried.** Nothing yet.

**Expected to fail:** `test_recorder[cold-cache-stops-checkouts]`, in `tests/test_known_issues.py`.
