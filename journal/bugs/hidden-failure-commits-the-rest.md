# A body whose undone work is hidden commits the rest

**What you would see.** A `transact` body commits its other writes if it drops a failed promise or job, returns one inside an object of its own class, or returns a lazy Java stream that would write.

**What to do.** Take each result inside the body.

**Open.** It is what remains of [python-commits-a-failed-future](python-commits-a-failed-future.md).

**How it shows.** A `transact` body takes a seat, and never looks at the payment's work. The seat is committed unpaid if the body:

- Returns the failed future inside an object of its own class, other than a dataclass or a record. In Java, also inside a collection that is neither the JDK's nor Guava's.
- Returns a lazy Java `Stream` that would pay.
- Drops a failed promise, thread or pool job. Node.js then exits before the commit is sent, unless the program handles `unhandledRejection`.

**Cause.** The clients search a body's value only through containers that they know.

| option | verdict |
|---|---|
| Open every collection | Built. It ran the code of lazy lists, as an ORM has them, and refused right bodies with their errors. |
| Open every object | By argument. It reaches the program's unrelated futures, and would refuse right bodies. |
| Refuse every `Stream` | By argument. A stream over rows that were read is a right value, and looks the same. |
| Watch every promise | Built, and [removed](late-thread-misses-its-commit.md#watchers-that-were-removed). |

**Expected to fail:** `test_a_body_that_hides_its_undone_work_commits_nothing` in `sdk/conformance/test_bodies.py`.
