# The feed never passed a slow link

**Found** by an independent check of public bug reports and outside documentation.

**How it showed.** Below about 6 Mbit/s, a consumer that was behind got no page of the feed, and `export` made little progress.

**Cause.** The clients of the stream allowed 3 s for a whole message, however steadily its bytes came. A large read was also sent again through another coordinator after 0.3 s, and `export` asked again after 5 s.

**Fix.** A part of a message is a sign of life, in the feed and on the stream of calls. Rust and Java see each frame of data. Go and TypeScript count the socket's bytes, and want 4 KiB, since pings and window updates come from a stuck node too.
Whole messages that only turn calls away still do not count. `export` gives each page two minutes.

**Not chosen.** Smaller pages would not help one large transaction or answer.

**Cost.** A feed whose coordinator freezes in the middle of a page leaves it after up to 6 s, and not 3.

**Tests.** `test_a_page_and_a_read_pass_a_link_on_which_each_takes_four_seconds`, in all five languages. The script is [`feed-never-passes-a-slow-link.py`](../../testing/defects/feed-never-passes-a-slow-link.py).
