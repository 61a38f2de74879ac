# No room to merge

`a_group_frees_its_expired_rows_however_little_room_it_has` is no longer expected to fail, and has the same story. The simulated disk now counts a hole as free, as real ones do, and flips no bit in the second
file of ballast, which holds nothing.

An independent check read this, and found it as strict as before.
