# What a stranger can hold, and a rule for every route

**Problem.** With no token, 59 MB of HTTP/2 headers took a node to 4.7 GB. And the metrics token, which
every store node is shown, could cancel ids, take snapshots, fetch the cluster file and use up the
budget for uploads.

**Decision.** Until a connection has shown an application's or an operator's token, its requests are
cut down and counted as they are parsed. And the router is built from one list, in which each route
names what its caller needs.

## Strangers

**Why it was missed.** Every bound was on bytes sent, and every hostile test spoke HTTP/1, where a byte sent
is about a byte held. In HTTP/2 one byte names a header that takes some seventy to keep. The bounds were
each reasonable (512 connections, 128 streams, 32 KiB of headers), and nobody multiplied them.

| option | why not, or what it gave |
|---|---|
| A smaller limit on headers | Argued. The 128 streams of 512 connections are 65,536 tasks whatever they carry, and callers with tokens would pay too. |
| Fewer streams until the first token | Argued. The HTTP library fixes its settings before the first request. |
| A fixed allowance of bytes for each stranger | Argued. It must fit one large honest head, and seventy times that is too much. It would also starve a health check that keeps its connection. |
| Check the token in the route's guard, as before | Argued. The guard runs in a task of its own, and the connection goes on being parsed until that task is scheduled. |
| **Parse 1 KiB at a go, and decide in the connection's own task** | 500 such connections take a node to 127 MB, and five to 23 MB. |

A stranger has eight places. A request keeps seven headers, copied, and its place until the last byte of
its answer has been written. That closes the holes of the same kind, each of which
`crates/cli/tests/cluster/hostile.rs` tries: trailers, a body in one-byte frames, answers that are never read,
and all of those with the metrics token, which no longer ends a connection's time as a stranger. Its first
attack took 921 MiB on `b30e4a1`, with 100 connections.

That test then failed in 7 runs of 12 on two busy cores, because the node had died. The `h2` library asserts, in debug builds
only, that a connection has no streams left when it is dropped. That is false for one whose answer was still waiting for the
client's window. Its memory is freed all the same, so debug builds now compile `h2` as release builds do. The test is unchanged, and then passed 12 runs of 12.

Two more were about the core thread's time. Each scrape put a question to it, in the places kept for
fetching tokens, so scrapes now share one question at a time. And on the peer port, 512 callers who were accepted at a
safe pace could all begin their TLS handshakes in one turn, so a turn now serves four.

## Rules

**Why it was missed.** Permissions were checked on each store that a request named. A request that names
none (a lookup, a resolve, an empty read, `Describe`) passed every check, since there was none to make. The
test that walked all routes tried only the absence of a token, and did not know the gRPC methods.

A route cannot now be written without its rule, and the rule is checked before the body is read. The test
has its own table of every route against nine kinds of token. It fails if a route, a method or an RPC
of the `.proto` file is missing from that table.

Refusing so early had a flaw, which showed only on a busy machine. If the answer leaves before the body has arrived, HTTP/2 resets
the stream, and `curl` lost the refusal of `Describe` in three runs of four. A body of up to 1 KiB is now waited for, and thrown away: none of eight lost it.

Writing the table showed one more wrong answer. An operator with an `admin` token who resolved a shop's id
without naming the shop cancelled an id of the operator's own, and was told "aborted" about a completed
sale. The command guarded against that only for the root token. A token that has no permission on any store must now
name the application.
