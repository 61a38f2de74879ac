# A write that comes after its body has returned misses the commit

**What you would see.** If a `transact` body returns while a goroutine, a Java thread or pool job, a JavaScript promise or callback, or an older worker has yet to write, it commits without those writes, which throw.

**What to do.** Await all the work that the body starts or hands over.

**Open.** It is what remains of [stray-task-commits-part-of-a-body](stray-task-commits-part-of-a-body.md).

**How it shows.** A body hands its transaction to other work, and returns while that waits for something other than a read. The earlier writes commit. The late one throws, or in Go panics.
[Python sees most work that the body itself starts.](#work-that-the-body-starts) What is left:

| client | not seen |
|---|---|
| All but Rust | A worker that was there before the body, such as a queue's |
| Go | Any goroutine |
| Java | Any thread or pool's job whose future is not returned |
| TypeScript | A callback, or a promise that is not returned and waits for a timer or for input |
| Python | A thread or job that reaches the transaction only through an object, or a list within its arguments |

**Cause.** When the body returns, the client has seen the same calls as from a body that is done. These runtimes do not say who else holds the transaction.

**A failed attempt.** Python does count references, so a prototype refused any body whose transaction was still held when it returned. Both tests below passed.
It also refused right programs, such as `test_a_body_commits_though_an_older_task_still_names_its_transaction`, whose worker has done its part and waits for the next job. That is [a bug which has been fixed once](python-refuses-a-finished-body.md). Go, Java and JavaScript have no such count.

**No rule can do both.** Let a worker hold the transaction, wait until `transact` has returned, and then read a file that says whether to write. If it does not, the program is right, and its body must commit. If it does, the body must not.
The two runs are the same in every byte until the call has ended.

**Towards a fix.** Refusing the transaction to other threads comes too late, since the first use is the late write. Only a new interface would do, in which a body declares its end or starts its tasks through the client.

**Expected to fail:** `test_a_body_that_leaves_an_older_task_at_work_commits_all_or_nothing` in `tests/test_open_bugs.py`, and `test_a_body_that_leaves_work_waiting_commits_nothing` in `sdk/conformance/test_bodies.py`.

## Work that the body starts

A review found that the argument stands only for a worker that was there before the body. But to refuse every body that leaves something running would refuse right ones: a pool's first thread, a connection that is kept alive, the loser of a race.
So `64731e74` had the clients *wait*, as Python still does. Work that ends without another use of the transaction had done its part, and the body commits. A late use refuses the run, and so does work that outlasts the wait.

| client | what it waits for | how long | cost to a right body |
|---|---|---|---|
| Python | Threads and pool jobs whose function, arguments or closure have the transaction. | 1 s | A list of the threads. They are searched only if the transaction's reference count has grown. |
| Java | Threads that the body's own code has made. An inheritable thread-local tells of each, and the next thread id says which it is. | The timeout | A walk of the stack for each new thread. |
| TypeScript | Each `await` and `then` of the application's own code, which V8's promise hooks report. After 0.25 s, only while the transaction is not garbage. | The timeout | About 0.1 ms for a body with two reads, on one busy core. While any body runs, the process's other promises pass the hooks too. |

**Why TypeScript collected garbage.** A hand-written queue starts the next caller's job from the last one's continuation, so the jobs of others pass for the body's, without end. And a `then` on a timer that has been cleared never runs.
Only a full collection can show that such work cannot write. It is needed only once work has outlasted its body by 0.25 s, and gets at most 2% of the time.

**Wrong guesses.** `await` of a plain value makes a promise that V8 calls a child of the async function's own, which hid that function's failure. To undo that, a first version kept each promise's parent.
A parent holds its callbacks, so the transaction was then never garbage, and the body with the cleared timer was refused.

**Go: tried, and not kept.** Only a dump of all stacks says who started a goroutine. [The attempt](go-searches-its-goroutines.patch) found the late one.
But a dump stops the world, and one search took 0.15 ms with 100 goroutines, 3 ms with 1,000 and 62 ms with 10,000. A transaction needs two, and a busy client has a goroutine for each caller.

**Java's pools: not built.** A job that is given to a running thread leaves no trace. A pool's new thread could be watched until it is idle, but a pool grows just when it is never idle.

## Watchers that were removed

Java's and TypeScript's watchers caught the late write. But [in applications](../runs/clients-in-applications.md) they harmed right programs, so only [their code](clients-watch-their-bodies.patch) is kept.

- TypeScript's hooks made every `await` in the process 2.7 times as slow while any body ran, and a `transact` half as dear again. One cleared timer stopped a process with a large heap for 0.7 s.
- Java's guess of a thread's id was wrong for 4 bodies of 939, which were refused. A body that started a log writer hung until its timeout.

| other option, by argument | why not |
|---|---|
| Wait a while without a collection, and then commit | It only narrows the gap, and each body that logs in the background pays for it. |
| Have the hooks on only while the body's own code runs | It spares the rest of the process, but still cannot tell a logger from a payment. |

TypeScript now only lets the promises run that wait for nothing but other promises, which takes no turn of the event loop. A write from one of those refuses the run.

**Tests.** `sdk/conformance/test_bodies.py`, and `tests/test_client_misuse.py`.
