# Clients that keep asking

**Problem.** After an outage, clients that sent `resolve` again and again kept a slow decision leader from deciding anything. In `rush` seed
812000000273, 1,357 ids were still in doubt after 60 s. Six of 800 runs from seed 812000000000 missed the five seconds on `a381c6d`.

We charged each unit of the leader's work to its line of code. In four seconds of that seed the leader took in 8,175 requests and decided 667 ids.
Deciding was under a tenth of its work. A gateway freed a call's place when it timed out, though the request was still in the connection to the
leader, and **the followers' acknowledgments were in the same connection, behind thousands of those**. So the log stood still, the leader's
room filled, and it spent its time turning requests away.

**Decision** (`2862a23`).

- A gateway has only two turns' worth of requests on their way to a leader: 5,000 by default. It sends a ping behind them, and
  only the echo makes room. Other calls wait in the gateway, where a timeout costs the leader nothing.
- Of those, the newest goes first, and resolves get seven places in eight. They do not get all, because
  then a client that keeps asking could stop all commits.
- Requests for timestamps back off. Eight batches, each repeated every 20 ms, and their answers, were 650 of the 900 messages a second on one such connection.

[An earlier window](limits-in-the-simulator.md#still-open) covered only lookups and resolves, and commits went round it. Dropping late requests at the leader
was not built: it cannot know how long they have been in a socket, and the acknowledgments would still be behind them.

## The simulator's door was wrong too

That fix alone did not make the story pass. What remained was the leader's own clients. The simulator's model of the server's
request queue gave a turn as many requests, and as many resolves again, as messages from all peers together. It let resolves queue without bound, and never let a timeout run
while they did. The server takes three requests for eight messages, sheds on other threads once its queue is full, and drops what has timed out there.
The model now does the same. That is a change to a test, and it was [reviewed](corrected-checks/18-the-simulators-request-queue.md).

To see more than one failure, we took the 133 hardest runs of seeds 900000 to 903000: a slowdown of 96 or more, 4,096 arrivals or more, and a fault.
In each, every id in doubt was asked about. These are the runs in which some id had no outcome after five seconds.

| | the old model | the server's rules |
|---|--:|--:|
| neither part of the fix | 22 | 12 |
| the backoff alone | | 5 |
| **both** | 6 | **0** |

So the corrected model still shows the collapse, but about half as often. Under the old one, seeds 812000000273 and 812000000404 still fail.

In that table resolves had every second place. Then an unrelated change left 812000000273 late by 0.3 s, with no waste left to remove: the leader
was busy with new commits. So we compared these, on the 231 hardest runs of seeds 900000 to 905000.

| | outcomes took over 3 s | late | the slowest | 812000000273 |
|---|--:|--:|--:|--:|
| Resolves get every second place | 17 | 2 | | 5.0 s |
| **Seven places in eight** | 11 | 0 | 4.6 s | 4.4 s |
| And the leader sheds commits while a sixteenth of its room is cancellations | 5 | 0 | 4.1 s | 3.5 s |

The last was left out. It is another rule, and delayed the first new commit to 4.1 s. It is the next thing to try if seeds are late again. [They were](bugs/commits-delay-outcomes.md).

**The margin is thin.** The slowest runs have thousands of ids in doubt, which stand for
several hundred thousand on real machines. The promise depends on capacity: a leader cannot decide more ids in five seconds than it has time for.

**Wrong guesses.**

- We expected the work to be in looking ids up. It was about a seventh.
- Correcting only the model's ratio of requests to messages left five late runs. The queue without a bound swallowed one ask in two, for seconds.
- The first version released held calls without a budget. A leader's own gateway gets its echo within the turn, so a turn could empty the whole gateway. The bound on a turn caught that.

**Not measured.** None of this has been run on real processes with clients that flood. There the bound is reached only by a gateway that has 5,000 requests
unread, and costs two small messages for every 2,500 requests.

**Another cause.** In `storm` seed 735000101882 a decision leader is partly cut off, and the only other replica in reach is copying a table of hundreds of tiny
files. It recovered 12 s late, and 1.8 s late on `90caa0a`, once copies had a lane of their own. It has [since been fixed](leaving-by-a-hollow-follower.md).

**Fresh seeds.** On `808bdf1`, 5,000 fresh `rush` seeds from 659139750330 passed, which with their twins of five is 6,667 runs.
