# The clients' checks, in applications

A model that had written neither `64731e74` nor `a9cde41b` ran small programs against a real cluster: Node.js 20, Python 3.11, and Java 17 and 25.
The machine was shared and busy, and most figures are from one run, so differences under a half mean little.

## Cost

Processor time for each call, in microseconds. Java's is the calling thread's. A large value has 10,000 rows, each with a list.

| client | call | `c05bddb9` | `a9cde41b` | now |
|---|---|--:|--:|--:|
| TypeScript | An id | 6.5 | 5.1 | 5.2 |
| | `commit`, 100 at once | 114 | 134 | 121 |
| | `transact` with a read and a write, 100 at once | 196 | 292 | 177 |
| | An empty body | 3 | 31 | 6 |
| | A large value | 3 | 15,500 | 4,600 |
| | 100,000 unrelated awaits, beside an open body | 7,600 | 12,500 | 5,400 |
| Python | An id | 1.6 | 5.7 | 2.1 |
| | `commit` | 1,530 | 1,820 | 1,660 |
| | `transact` | 2,890 | 3,270 | 3,340 |
| | An empty body | 7 | 14 | 11 |
| | A large value | 8 | 33,600 | 10,800 |
| | The same, with asyncio | 9 | 66,400 | 5,500 |
| | A body whose closures keep the transaction, beside 200 pool threads | 13 | 3,800 | 4,600 |
| | An unrelated task, after a `transact` | 5.8 | 6.0 | 5.6 |
| Java | An id | 0.5 | 0.5 | 0.9 |
| | `commit` | 296 | 296 | 423 |
| | `transact` | 436 | 509 | 610 |
| | A large value | 2 | 3,800 | 1,900 |
| Go | An id | 0.46 | | 0.66 |
| | `Commit` | 750 | | 660 |
| | `Transact` | 1,180 | | 940 |
| Rust, a debug build | An id | 3.5 | | 3.0 |
| | `commit` | 960 | | 860 |

With no body open, those awaits took 4,700 in the run of `a9cde41b`. Java's last column was taken beside a build. Go and Rust search no value, and their figures are means of two runs.
A new client's first id took up to 20 ms in Python and Go, and 0.33 s in TypeScript. In Java it took 1.2 to 1.8 s, and beside that build its whole 5 s.

## Found and fixed

| program | what happened |
|---|---|
| TypeScript: a read races a timer that is then cleared, with 5 million rows on the heap | The call took 1,035 ms for 17, and the whole process stood still for 737 ms. |
| TypeScript: a body logs in the background | The call waited for the logger. |
| Java: a body starts a log writer's thread | It hung until its timeout, and was refused. |
| Java 25: a body starts a thread and joins it, while others start theirs | 4 of 939 waited for a stranger's thread, and were refused. On Java 17, none of 869. |
| A lazy list or field in the value | The search loaded it, and its error refused the body. |
| Python under gevent | `KeyError`, if anything still had the transaction. |
| Python: the value has the error of a task that never had the transaction | Refused. |
| Python on a fast clock: another call hears the date while a first commit waits to be sent | Its id was an hour ahead. Such a commit now carries its date until it is answered. |
| A first id in Java or TypeScript, with the machine's load over 200 | The wait for the date ended before the client had loaded, and the id ran again after a restore. The wait now allows for that. |
| Python with two clusters | The plain `new_id()` went by whichever had answered last, however slow. It now takes the latest date. |
| `c05bddb9`'s command, with a new cluster's file less `first_version` | The nodes refuse it. The changelog now says to upgrade the command. |

By reading, Python also copied the pools' weak dictionary while other threads could add to it. That has no test.

## Found nothing

- `AsyncLocalStorage` and a keep-alive agent, in 100 bodies at once. uvloop.
- The asyncio task factory costs nothing that could be measured, so it stays. A factory that the program sets later replaces it, and a dropped task's failure then goes unseen.
- With one coordinator of three an hour slow, no answer told an early date, even while a right one was down.
- `c05bddb9`'s Rust client, commands, shop and 116 of its Python tests pass on clusters that it formed and this build upgraded.

With its cluster stopped, only a first id waits: 35 ms in Python, and 2 s in TypeScript and the command. Go, Java and Rust were not tried so.
