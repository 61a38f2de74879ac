# `only_the_unfinished_message_of_a_stream_counts_however_the_stream_is_cut`

It read a private counter of a meter that no longer exists. It now sends the same kind of stream, cut in every way, through the whole reader. It demands each whole message, and
that the budget is charged for exactly the unfinished one, beyond the 2 KiB that are free.

An independent check read the change, and found it sound.
