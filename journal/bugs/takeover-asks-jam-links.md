# A shard's new leader jammed a slow link with repeated questions

**How it showed.** On links of 100 Mbit/s, a shard that restarted with 12 MB of unlogged commits never served again. 8 GB crossed the links.

**Cause.** The new leader asked every replica of a decision group for its next page every 50 ms, and each answered with up to megabytes.

**Fix.** Those repeated questions now get a small page, of at most 2 KB. The leader asks for a full page only of one replica that has just answered, and for the next only
when that has come. If it has not after 400 ms, it turns to whichever replica answers next. A replica's answer cannot overtake its own full page, so each link holds about one.
A follower that helps asks one replica too. Pages may now overlap. The script's two cases take 1.8 s, and send 18 and 23 MB.

**Test.** `takeover::a_long_feed_crosses_a_slow_link_without_being_asked_for_again_and_again`, and the story after it.

**Cost.** A feed of over 2 KB takes one more round trip. A lost full page costs 400 ms, not 50, and [longer if it is large](huge-page-deposes-leader.md). A fence, which is also a record of the log, and a page have new fields.

**Not chosen.** To pause the questions after each page leaves the first page, and any that takes longer than the pause, to pile up as before.

**Checked.** An independent check tried links of 10 to 100 Mbit/s. It found that a follower passed on every replica's full page, which is fixed and has a test. With commits of 3 MB, a takeover was late
at 50 Mbit/s and never ended at 10. That [has been fixed since](huge-page-deposes-leader.md).
