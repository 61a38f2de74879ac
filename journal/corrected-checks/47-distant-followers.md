# Distant followers

The two tests of a sick leader among distant followers, one of them an expected failure, are now one in `sick.rs`. It has the same story, delays and limit, and four seeds
where they had one. The test that no distance brings elections goes on to round trips of 500 ms.

An independent check read this, and found it as strict as before.
