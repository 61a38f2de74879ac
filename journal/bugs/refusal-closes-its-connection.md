# A refusal closed its connection without notice

**Found by** `test_an_id_from_the_command_commits_once_however_it_is_sent`, which failed once on a busy machine.

**How it showed.** A call over HTTP/1.1 was refused for its query. The next call on that connection got no answer.

**Cause.** A small body is read before a refusal is sent, if its length is known. The wrapper that meters uploads hid that length. So the refusal went at once, and the connection was closed if the body had not arrived yet.

**Fix.** The wrapper passes the length on. A refusal still closes the connection if the body is over 1 KiB, as HTTP allows.

**Cost.** Such a refusal waits for the body, for up to 5 s.

**Test.** `test_a_connection_outlasts_a_refusal_whose_body_comes_late`.
