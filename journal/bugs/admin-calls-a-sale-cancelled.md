# An administrator was told that a paid order was cancelled

**How it showed.** An independent check resolved an application's sale with the root token, over HTTP, naming no application. It was told `cancelled`. So was an operator who named the wrong one. Only the command line asked for a name.

**Cause.** [Ids belong to an application](securing-forgets-ids.md), so the answer was about another transaction, which nobody had sent.

**Fix.** The `resolve` of a token with `admin` is a request of its own kind. Before it says `cancelled`, the leader looks at the id's outcomes in all applications, which lie side by side. If one has committed, it answers 403 and changes nothing.
If another application has the id under way, the answer waits for that. A token without `admin` is answered as before, and learns nothing of other applications.

**A commit that has yet to arrive.** At first the mistaken `resolve` was told `cancelled`, and that commit could still succeed. Now the leader also logs the id as cancelled under an application that is nobody's, and answers once it has.
A commit of such an id is then cancelled, whoever sends it. Lookups ignore that record, so no application sees another's id: it finds out only by committing under the same one.

**Tests.** `access::an_administrator_is_never_told_that_another_applications_sale_is_cancelled`, over gRPC and HTTP, and the first two of `scripted/applications.rs`.

**Cost.** One seek in the table for each such `resolve`, and a second record if it cancels. On a secure cluster, one more lookup for each commit. The root token's own `resolve` is refused if an application has committed the same id and root has not. The peer protocol has one more request.

**Checked.** An independent check had the root token resolve 100 finished sales, also after a restart, and 20 that were under way. Each got 403. By reading, it found only the commit that has yet to arrive. A second check read the fix for that, and found that it was skipped if the named application had the same id under way. That is mended, and has a test.
