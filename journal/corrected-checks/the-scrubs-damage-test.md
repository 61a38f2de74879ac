# The scrub's damage test shrank with its window

`only_damage_to_a_frame_that_is_needed_counts`, in `crates/storage/src/log/upkeep.rs`, takes its sizes from `WINDOW_BYTES`. When [that fell](../bugs/scrub-grows-a-new-node.md)
from 4 MiB to 256 KiB, no line of the test changed, but its long frame became a sixteenth as long.

**An independent check** found that a little less strict. The frame still crosses the end of a window. But the same change made the window double within a long
frame, and no frame in the test was long enough for that. `damage_is_found_in_and_behind_a_frame_of_many_windows` now has the old sizes and offsets, and one
offset more. It passes.

A second independent check read the new test, and found that it only adds to the old one.
