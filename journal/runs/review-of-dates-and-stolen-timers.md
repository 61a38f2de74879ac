# A review of the fixes for late readings, restored dates and stolen timers

A model that wrote none of them read 29002cc2, 19bb525d and 81a7e7d1, and staged their likeliest faults. The machine was heavily loaded.

## Found

- [A coordinator whose clocks stood still shortened its first carts](../bugs/frozen-gateway-shortens-a-cart.md), in the simulator. That is open for suspensions of up to about a second.
- [`token stop-timers` took a mistyped id](../bugs/mistyped-id-stops-no-timer.md), on real processes.
- [A replay set a thief's timer again](../bugs/replay-sets-a-thiefs-timer.md), likewise.

## In the simulator

The two seeds that first showed a misdated sale pass. So do 406 runs of `chronic` and `carts`, from seed 3300000.

A cart of 3 s was set through the catalog's leader, with 3, 5, 6 and 12 coordinators and groups of three. It never fired early. These scenes were not run on c05bddb9.

| scene | the timer fired after | the commit's date |
|---|---|---|
| That coordinator is cut from all but one other, either way or both | 3.3 s with three coordinators, and 4.3 s with more | right |
| Those links take 1.2 s each way | the same | right with three, and null with more |
| Every link takes 0.1 s each way | 4.1 s, of which the commit took 0.6 s | right |
| One is dead, and a link takes 0.15 s one way | 3.6 to 3.9 s | right |
| One of three, two of six or five of twelve are dead | 3.3 to 3.4 s | right |

So a link that works one way costs what a cut one does. The commit timed out with two of five dead, and with the catalog's members cut from all the others. Those scenes were at fault: they leave a group of three without a majority, or out of reach, and time out on c05bddb9 too.

## On real processes

| tried | result |
|---|---|
| The largest timer, on c05bddb9 and on this build | 262,067 bytes of values on both. It fires, also when it is lengthened. |
| A timer's transaction, resent with another token | The same outcome and timestamp. |
| A timer that sets a timer | 400. |
| An archive written by c05bddb9, then by this build before and after `upgrade finish`. Six restores to the end after a kill of the archiver, two after a backup, and one to an instant in each part | Of 19 to 279 entries each time, none was undated or redated. |

## Beside c05bddb9

Another model staged such scenes on real processes, with c05bddb9 and with this round's build, once each. Proxies stalled or delayed the links between coordinators.
Four carts of 3 s were set 5 s into each fault. The groups had every coordinator: 5, 6 or 12.

| scene | lapsed after, on c05bddb9 | and now |
|---|---|---|
| No fault | 3.3 to 3.4 s | the same |
| The largest minority is dead, with or without the catalog's leader | 3.3 to 3.6 s | 3.3 to 4.2 s |
| It is cut off, or hears nothing | 3.3 to 4.0 s | 3.4 to 3.9 s |
| It is not heard | 3.3 to 7.5 s, and one not within 13 s | 3.4 to 3.9 s |
| It is 1.2 s away | 3.5 to 4.2 s | 3.4 to 4.8 s |
| The gateway hears only one other, or is cut from the rest both ways | 4.3 to 4.5 s | 4.3 to 4.6 s |
| Only one other hears the gateway, or the rest are 1.2 s away | 3.3 to 3.8 s | **4.3 to 4.6 s** |

Every one of those carts committed within 0.4 s, and had the right date. So a gateway that is itself in the minority adds its second in more cases than before.

With groups of three, both builds time out on every commit if two of the catalog are dead (5 and 6 coordinators), and on many if its members are cut from the rest (5, 6 and 12).
But the new build [gives fewer dates](../bugs/distant-catalog-gives-no-dates.md) there.

## The leader's second look at a commit

That model also read 0af7c0f6 and a0b73ce8. It found nothing in the second, which it did not stage. The first [misses a commit that is overtaken](../bugs/frozen-gateway-shortens-a-cart.md).

The leader decodes a commit again only after a second without a reading of its gateway, or one that is 0.5 s late. Commits travel as bulk, so a backlog of them holds up no reading.
A build with counters ran `surge.toml` with `--shape small --manners retry --time-scale 0.3` on four shared cores, where 1.3 million buyers gave up. **None of 565,000 commits was decoded again.** The run was stopped during its audit.
A sampled decoding took 6 µs. It comes before the check for room, so a leader whose links are slow as well pays that for the commits that it refuses too. That was not staged.

## Not staged

- A stolen token's timer through a split. The token is in the timer's stored bytes, under its seal.
- A held-up reading in a node's first half second. Its age would have to match the error of that node's clock within 0.25 s.
- A starved coordinator, and peers of c05bddb9 behind poor links.
