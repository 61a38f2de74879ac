# Every input is honoured or rejected

**Problem.** An independent check put a transaction's id in `Idempotency-Key`, where most payment APIs take it. The header was
dropped, a resend paid twice, and `resolve` called the id cancelled. `?id=` and `?snapshot=` were dropped too. Only JSON bodies had been
strict. Looking for the rest of the kind, we found bodies on calls that take none, unknown protobuf fields, a second message on a unary
call, a request's own `timeout_ms` on a stream, a declared charset, and a second `Authorization`.

**Decision.** Each route declares what it takes, and the default is nothing, so a new route is strict unless its author says otherwise.
One test walks the list of routes.

| question | options | chosen, and why |
|---|---|---|
| `?id=` and `?snapshot=` | Honour them, or reject them. | Reject. A second place for each field doubles what must agree. The header is the exception because libraries set it for their users. |
| Unknown headers | Reject all but a list, or only a list. | Only a list. Proxies add headers that no list can foresee. `X-Request-Id` is therefore passed over: a proxy makes a new one for each try, so it cannot be an id. |
| Unknown protobuf fields | Walk each message against its descriptor; compare its re-encoded length; or replace `prost`'s `skip_field`. | The last, which costs nothing until such a field is met. A walk decodes twice, and a length differs for any encoder that writes out a default. Replies stay lenient, so that a server can be upgraded first. |
| A protobuf field that comes twice | Reject it, or let the last win. | The last wins. Unlike JSON, protobuf defines that, so no two programs disagree. |
| A compressed gRPC call | `UNIMPLEMENTED`, as gRPC's own rules say, or `INVALID_ARGUMENT`. | The latter. Our table told clients to resend on any status that it did not list, for ever. |
| 64-bit numbers in answers | Strings in their place; a string beside only the large; a string beside all. | Beside all. The first breaks every client, and with the second a program would pass its tests and never meet the field. |

**A wrong guess.** `{"equals": "5"}` looked like one more number to accept as a string. But it already means the *string* 5, and ids are bound
to a digest of the content, so its meaning cannot change. Hence `equals_counter`.

**Another.** We first ended a stream for an unknown field beside its `calls`. Two reproductions of older bugs pad their messages so, which the
released documents allowed. Such a field belongs to no request, so it is skipped, and `Calls` must never gain one that changes what a call means.

**The queue.** The documents advised resuming a scan after the last key taken. With 64 writers that missed 105 and 267 of 20,000 items, because a
key is chosen before its commit is ordered. The guide now has two recipes, and a test runs each of its recipes from many threads.
