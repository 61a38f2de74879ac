# Forked processes took each other's answers

**How it showed.** A Python `Client` that was made before a fork, as under gunicorn or `multiprocessing`, handed one process
another's answer. One run had 26 false commits, 11 false aborts and 6 double payments.

**Cause.** The children inherited the parent's open connection, and whoever read first got the next answer. No client compared an
answer's id with its own.

**Fix.** Both Python clients keep their connections for one process, and the asyncio client also for one event loop. A child drops
what it inherited without closing it, and takes no lock that the parent may have held. A connection is used again only after it
has carried an answer to its own request.

Every client now takes an outcome that bears another id, or none, for no answer. That is both Python clients, the Rust client and
so the commands, and the load generator's HTTP callers. Outcomes on a gRPC stream had no id, and now have. The Python client also
refuses an answer of the wrong kind, or with the wrong number of results. A rejection and a read's answer bear no id, so for those
the rule about connections is the only guard.

**Test.** `tests/test_client_connections.py`: the two tests of forks, and `test_the_answer_to_another_request_is_no_answer`. In
the Rust client, `an_outcome_counts_only_if_it_bears_the_id_that_was_asked_about`. [The clients under
faults](../clients-under-faults.md) are checked too.

**Cost.** The Python package also depends on `sniffio`.
An outcome on a stream is 18 bytes longer. The Rust client takes every outcome from a coordinator of an older build for
"unknown". The Python clients got no slower: in one run on a busy machine, a commit took 0.9 ms
of processor time against 1.5 ms before, and with asyncio 1.7 against 2.9.

**Not chosen.** A hook that runs after a fork is not enough by itself, because a server that forks from C does not run it. Nor is
the process id, which can be used again. The client looks at both.

**Checked.** An independent check forked 80 times while six threads committed through the same client, 25 times inside a running
event loop, and 400 times during TLS handshakes. It found no swapped answer, hang or miscount.

It did find a new bug: the fix had put off importing `httpcore` until the first call, and a child that was forked during that call
waited for the import's lock for ever. A client now imports everything as it is made, which
`test_a_call_imports_nothing_since_a_fork_meanwhile_would_inherit_the_lock` checks.

An independent check ran its script once more, unchanged, after the fix, and it passed.
