# A script that needed a commit after the last checkpoint

`a_copy_hurries_the_checkpoint_that_it_needs_and_waits_for_no_other` makes one commit so that the copy will need a new checkpoint. After an unrelated change
had shifted the dice, that commit brought on a checkpoint itself. The copy then rightly needed none, and the script failed for want of an urgent one. It now makes a
second commit in that case. Its demands and their limits are the same.

An independent check read the change, and found it sound: a second unlucky commit would fail the test, not pass it.
