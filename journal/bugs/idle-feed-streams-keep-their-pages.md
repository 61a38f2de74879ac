# Idle streams of the feed kept their pages

**Found by** an independent check of upgrades and permissions, on 372662da.

**How it showed.** 300 `Changes` streams each collected one page of 3.6 MB and then idled. The coordinator held 1,195 MB for as long as they lasted, and no budget counted it.

**Cause.** tonic's encoder keeps its largest buffer.

**Fix.** tonic still reads the request, so refusals are as before. The pages are framed by `grpc/framing.rs`, each in a buffer that goes when it has been written.
Reflection kept its largest answer in the same way. It now calls the library once for each question. A health watch has messages of two bytes.

**Cost.** One allocation for each page.

**Test.** `a_stream_keeps_no_share_in_a_message_that_it_has_sent` in `crates/api/src/tests/unread.rs`, and `testing/defects/idle-feed-streams-keep-their-pages.py`.
