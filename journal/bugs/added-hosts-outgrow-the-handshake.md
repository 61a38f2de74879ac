# Added hosts outgrew the handshake

**Found by** an independent check of healing and growth, on 372662da.

**How it showed.** After 190 hosts had come and gone, nobody could dial a node that had the latest cluster file. After 345, nobody could dial any. It showed only at the next restart.

**Cause.** Each `host add` makes an authority, and none was ever forgotten. A node named them all in its request for a certificate, and a dialler takes only 24 KiB of handshake.

**Fix.** A node names none, since its peer has only one certificate to choose from. That also cures a cluster that has too many already.
From cluster version 15 on, the layout notes which nodes an authority was added for. Each `host add` drops those whose nodes have all been removed, and the next
drops them from the cluster file and `ca.crt`. To drop one at the removal could cut its nodes off before they hear that they are to delete their data.

After 1,000 hosts had come and gone, fifty at a time, the layout had 50 authorities and 194 KB, and the cluster restarted and sold.

**Cost.** None measured. Authorities from before version 15 stay, since nothing says whom else they have signed for. So does a short record of each removed node, which keeps its name from being used again.

**Tests.** `a_handshake_does_not_grow_with_the_authorities_that_are_trusted` in `crates/security`, `crates/model/tests/authorities.rs`, and `testing/defects/added-hosts-outgrow-the-handshake.py`.
