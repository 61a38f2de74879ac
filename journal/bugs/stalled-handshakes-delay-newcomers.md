# Handshakes that are begun and left delay every new connection

**Open.** It costs time, and only to new connections.

**How it shows.** A stranger sends one whole TLS record, which may have six bytes, or a whole handshake, and then nothing. It keeps one of the 512 strangers' places for half a second. So a thousand such connections a second
fill the system's queue, and a newcomer waits behind up to 4,096 of them, for 4 s. With 8,000 the queue overflows, and an independent check waited for up to 24 s. A token's connections beyond [its share](one-token-fills-a-gateway.md) can do the same.

**Cause.** Until it has had time to answer, such a stranger looks just like an honest client that is far away or short of CPU. [Those that send less](idle-strangers-delay-newcomers.md) are told apart.

**Test.** `connections::strangers_that_stop_within_a_handshake_do_not_hold_up_a_newcomer` is expected to fail.

**Considered, and not built.**

| idea | why not |
|---|---|
| Demanding a whole first message, and not just a record | It is as easy to replay one. |
| Less than half a second for each | A distant or busy client would then never get in during a flood, where now it waits. |
| More places | It raises what anybody can make a node hold, and how many signatures a second they can have it make. |
| A share for each address | An honest pool, or a proxy, opens hundreds of connections from one address. A firewall can do it where that is known not to happen. |
