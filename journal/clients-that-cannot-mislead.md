# A Python client that cannot mislead, and a console that costs little

## "Unknown" is not an error

**Problem.** A caller who takes "unknown" for a failure charges the buyer again. Python does not
make anyone look at a returned value, and people write `except Error`.

**Options.** Return a three-way verdict, as the Rust client does: without `must_use`, a dropped
abort looks like a sale. Raise everything from one base class: the natural handler then catches
"unknown" too.

**Chosen.** Only a commit returns. Whatever changed nothing is an `Error`. `OutcomeUnknown` is
outside that family, so code that has not thought about it stops, with the id in the message.
`resolve` and `lookup` end in the same three ways, and a rejection of theirs is "unknown" too.

**A wrong guess.** We assumed that a stale interactive transaction always ends in `conflict`. Eight
racing refunds in the example shop's test showed otherwise: the seats' shard is asked first, and
said `condition_failed` before the orders' shard had seen the stale read. That is true of the data,
but the body would not have asked, had it read afresh. Asking every shard before refusing would
undo early validation, so `transact`, in both clients, repeats its reads after such a refusal and
runs again if they are stale. It costs one read, and only on a refusal.

## A true answer to the wrong question

**Problem.** The example shop told a buyer who had paid that the purchase had failed, if checkout was called
twice. `transact` took no id, so it could not be made safe against a crash. And on a secure cluster, the console said
that another application's committed transaction "may still commit". Each answer was true of the id that was asked
about, and the reader meant another. **They were missed** because the checkers judge ids, the shop's tests called each
method once for each buyer, and the console's test looked up only ids that nobody had used.

**Chosen.** The shop reads the order before it reports a failure. The console asks every application that its
token may see, and says so when there are some that it may not. `transact` takes an id, and has one rule: a call that gets no
outcome for that id by itself resolves it. The rule is needed because a second run of the body sees what the first wrote,
and so raises "taken", or writes nothing, or is rejected as other content.

| option, argued and not built | why not |
|---|---|
| Look the id up before running the body | The first call may commit just after the lookup. |
| Derive a chain of ids from the saved one, to go on retrying conflicts | `resolve` of the saved id would say "aborted" while a later link had committed. |

So an id allows one try, and the caller sees `conflict`. The price is that a repeat's content cannot be
compared: two different bodies under one id are taken for the same transaction.

**Others of the same kind.** The Python client reported 408 and 429 as `Rejected`, "asking again would not help", and now
sends again. A second refund said that there was no such order. [An operator's `resolve`](what-a-stranger-can-hold.md#rules)
could cancel the wrong application's id.

## The console's cost

**Problem.** `/v1/status` asks every node and returns every histogram. A page that polled it would
multiply that by the number of open tabs, during the incident that made people open them.

**Chosen.** `/v1/overview` keeps the last survey for 0.9 s and takes the next under a lock, so a
coordinator surveys about once a second at most, and never while no console is open. It sends
differences and quantiles instead of histograms. `/v1/status` stays uncached, because tools that
wait for a leader need the truth. Consoles on different coordinators do not share a survey.

On 162 idle nodes (a development build, a busy machine, three tries), an overview was 14 KB against
the status's 157 KB, and took 10-15 ms with a survey and under 1 ms without.

**A wrong guess.** The first page listed the oldest locks. Under load those were healthy holders a
few milliseconds old, and the waiters were off the end of the list. It now shows only those in
doubt, those that wait, and those that are waited for, from the three worst shards.
