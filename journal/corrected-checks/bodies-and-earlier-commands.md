# Bodies that leave work behind, and the drill of earlier clients

**Reviewed by a model that wrote neither change: the drill was weaker than it had to be, and has been mended.** See [the review](#the-review).

| test | change | as strict? |
|---|---|---|
| `sdk/conformance/test_bodies.py` | `late` and `later-than-the-call` in Java and TypeScript, and `failed-unseen` in TypeScript, are expected failures. | **The clients now do less**, and the README says so. The tests demand the same as before. [The code that passed them refused right programs.](../bugs/late-thread-misses-its-commit.md#watchers-that-were-removed) |
| `testing/drills/earlier-clients.sh` | Its clusters are formed by the earlier release and upgraded, with `upgrade finish`. Before, this build formed them, and the earlier programs got a file without `first_version`. | **No.** It no longer asks that an earlier command work on a new cluster, and the changelog says that it does not. The old form failed at its first `send`: the cluster's name covers that line, so the nodes answered "this node belongs to another cluster". Files are no longer edited. |

**A model's review of `64731e74` and `a9cde41b`.** They changed no existing check, but to drop the marks of expected failures, which is stricter.
The Rust driver now calls `check_clock` before it draws an id, as its README tells programs to. So the suite does not ask about a `new_id` that comes straight after `Client::new`.

## The review

- **The drill** had also stopped trying the earlier *libraries* on a new cluster, which nothing excuses. It now runs twice. With `FORMED_BY=new` this build forms the clusters and supplies the commands, and the libraries and examples are the earlier release's.
  Those of c05bddb9 passed so: the Rust client, the Python shop, and its 116 tests in Python. The mend has had no second reader.
- **`test_bodies.py`** demands the same ending of each case, and now of each separately, so one expected failure hides no other. Five cases that used to pass are now expected failures. That is a loss of behaviour, and both marks have their rows in the README.
