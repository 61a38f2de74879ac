# The table's random test has a bookmarked scan

`lookups_scans_and_digests_agree_with_a_list_of_rows` has a new kind of action, and takes up to 400 actions instead of 300, so that it has as many of the old kinds. No demand changed.
The expected failure that replayed `slog` seed 97362965420 is now a line in `regressions.txt`.
