# Clients for Go, TypeScript and Java

## The problem

A ticket service was written in Go from the `.proto` alone. Its author had to write the rules for retries again: resend under the same id, never take
"unknown" for an abort, and use a new id only after one. A mistake in any of them charges a buyer twice. Our own two clients had made such mistakes, and
others, each found by a script of its own: rounded numbers, answers swapped after a fork, connections leaked by cancelled calls, and a backlog that starved far from the cluster.
Three more clients would be three more chances at each.

The targets were 50,000 checkouts a second from one Go or Java process, and 20,000 from one Node.js process.

## The transport

All three use the batched gRPC stream. It was the only way in that batched and named a window when they were written, it has 64-bit numbers, and documents cross it as text.
We did not build them on HTTP as well, so there is no comparison.

Each client has the same parts under the same names, so that a fix is easy to carry over: a *dispatcher* that owns the calls, a *link* for each coordinator with a *lane* for
work and one for questions, and *routes*. A sweep every 20 ms does deadlines and resends, so no call has a timer. Only the threading differs. Go has a mutex and two
goroutines for each link, Node.js has its event loop, and Java has one thread.

## Finding the leaders

| option | cost |
|---|---|
| Parse the cluster file from `Describe`, as the Rust client does. | Not built. It needs a TOML parser in each language, ties every client to that file's format, and dials addresses that may not be reachable through a proxy. |
| Send to any coordinator, and let it forward. | A hop for most commits, and no way to avoid a decision group that is down. |
| **Have each coordinator say which groups it leads.** | One field in the answer to `leaders`, which clients ask for anyway as a sign of life. |

The third is the second when the field is missing, so the clients work with `f7c2f21` too. To see what it gains alone, the Go client was run alternately with a copy that ignores the field,
each against a new `small` cluster on the same eight cores, for 4 s after a warm-up. The machine's other cores were busy.

| | checkouts a second | the cluster's CPU for one, in µs |
|---|---|---|
| Straight to the leader | 47,270, 49,991, 53,987 | 82, 83, 84 |
| To any coordinator | 45,237, 49,078, 50,677 | 93, 94, 90 |

It saves the cluster a tenth of its CPU. The difference in rate is within the noise.

## What differs from the Rust client

- **Nothing is sent until a stream has answered a probe.** That costs a round trip at the start. In return a commit that meets only dead coordinators or a bad token is known never to have left, and is
  "unavailable" or "rejected" instead of "unknown".
- **Ids are not steered to one group for a millisecond at a time.** They only avoid groups that no reachable coordinator leads. On `small` the cluster spent 81 µs on a checkout from the Rust client, so there is
  little to gain there. With twelve coordinators the batches will be smaller, and that has not been measured.
- **A slow coordinator is not avoided**, only a silent one. The cluster moves slow leaders itself.
- **The backlog is one double-ended queue**, which turns to newest first after 1.5 s. With 100,000 callers at once no checkout failed, and the rates were 55,918 (Go), 62,419 (Java) and 28,781 (Node.js).
  Behind a round trip of 500 ms, 2,000 callers made 23,245 to 23,542 checkouts in 6 s, and 24,000 with the Rust client, which is all that they can.

## Speed

`cargo xtask bench-clients` has 2,000 callers make one checkout after another, for 64 events of very uneven popularity, and audits the payments. These runs of its script were against the
nodes of `f7c2f21`, which shared eight cores with the client. CPU times include making up the checkout.

| client | warm-up | three runs of 5 s | its own CPU for one, in µs | the cluster's |
|---|--:|---|---|---|
| Go | 60,156 | 59,885, 58,763, 58,287 | 32, 33, 32 | 73 to 74 |
| Java | 45,157 | 59,588, 69,412, 68,309 | 20, 14, 12 | 69 to 75 |
| Node.js | 31,258 | 37,487, 37,293, 36,849 | 39, 38, 38 | 75 to 77 |

Go's margin is thin on so few cores: in the comparison above, with a busier machine, it fell below its target in two runs of three. In those minutes the Rust client made 63,259 at 11 µs, so the
cluster takes most of the time. A profile of the Go client has 27% in the garbage collector, about half of that scanning the callers' stacks, and 12% in protobuf's encoder. We left it there.

## One suite

Each client has a driver that takes calls as lines of JSON, so a test is written once and runs on all five. Faults come from relays in front of real coordinators: one of bytes, which
loses or alters answers under any protocol, and one of the stream, which names its own window and counts what arrives.

To see that the tests can fail, twelve mistakes were planted, four in each new client, such as ignoring the window, calling a rejected resend "rejected", and believing an answer about
another id. Each failed its test.

## What failed, and wrong guesses

- **The Python client sent its token in the clear** if a URL began with `http://`. The suite's first run found that.
- **The TypeScript client could not use TLS with an IP address on Node.js 26**, though every test passed on 20. `grpc-js` gives the address as the server's name, which Node.js 20 only deprecates. The client now gives a fixed
  name and checks the certificate against the address itself, and the suite runs Node.js with `--throw-deprecation`.
- **Protobuf libraries respell half a surrogate pair**, as `?` in Java and U+FFFD in JavaScript, which would make two keys one. Go's refuses a string that is not UTF-8, which would break the stream for every
  call on it. So each client checks a call by itself, before it joins a batch.
- **A Go error that wraps a rejection is a rejection** to `errors.As`. So "unknown" holds its refusal in a field, and does not wrap it.
- **Go's zero `Condition` was dropped in silence** in the first version, and so was a write after a transaction's body had returned. The suite cannot express either, so Go and TypeScript have a few tests of their own.
- We expected JavaScript's encoder and `BigInt` to need tuning to reach the target. The first version was nearly twice as fast as that.
