# An administrator was told that a paid order was cancelled

**How it showed.** An independent check resolved an application's sale with the root token, over HTTP, naming no application. It was told `cancelled`. So was an operator who named the wrong one. Only the command line asked for a name.

**Cause.** [Ids belong to an application](securing-forgets-ids.md), so the answer was about another transaction, which nobody had sent.

**Fix.** The `resolve` of a token with `admin` is a request of its own kind. Before it says `cancelled`, the leader looks at the id's outcomes in all applications, which lie side by side. If one has committed, it answers 403 and changes nothing.
If another application has the id under way, the answer waits for that. A token without `admin` is answered as before, and learns nothing of other applications.

**What it cannot do.** A commit that has yet to reach the leader is unknown to it. The mistaken `resolve` is then told `cancelled`, and that commit can still succeed. To cancel the id for every application would show the id to all of them.
A later lookup under the wrong name shows that `cancelled` too, though `resolve` is then refused. So name the right application: only that stops a commit on its way.

**Tests.** `access::an_administrator_is_never_told_that_another_applications_sale_is_cancelled`, over gRPC and HTTP, and the first two of `scripted/applications.rs`.

**Cost.** One seek in the table for each such `resolve`, and a round trip to the followers if it repeats `cancelled`. The root token's own `resolve` is refused if an application has committed the same id and root has not. The peer protocol has one more request.

**Checked.** An independent check had the root token resolve 100 finished sales, also after a restart, and 20 that were under way. Each got 403. By reading, it found only the lookup above.
