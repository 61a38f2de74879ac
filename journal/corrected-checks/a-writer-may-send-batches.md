# A writer may send batches

Case 12 of `testing/promises/surface.py` takes its routes from `/openapi.json`, and demands 403 for an application's token on all but those for data.
`/v1/batch` is a new route for data, so it joins those.

In return, each operation that the case forbids to a writer is now sent in a batch too. It must get 403 there, and change nothing.

An independent check read the change and found it as strict. The unchanged case failed on this route alone, with 400 for its empty body. Strangers and the metrics token must still be refused there.
