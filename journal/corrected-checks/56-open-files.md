# Open files

`a_table_keeps_few_files_open_however_many_runs_it_has` is no longer expected to fail. It opens its table through the limit that a node now puts on its disks, has the same runs and the same bound, and also reads every row.

An independent check read this, and found it as strict as before.
