"""Data directories that releases wrote, and the check that a later build opens them whole."""
