# Standard `OTEL_` variables were misread

**Found by.** An independent check against outside tools' documents, on release 0.4.

**How it showed.** A collector with a private authority got no span. A sampler named `ALWAYS_OFF` exported every commit.

**Cause.** The exporter's library reads no variable about certificates, and the SDK takes a sampler's name that it does not know for `parentbased_always_on`.

**Fix.** The node builds the HTTP client from the three variables about certificates, and reads the sampler's name itself, in any case of letters. An unknown name is logged, and gives the node's default.

**Test.** `test_spans_go_by_mutual_tls_and_no_samplers_name_exports_every_commit` in `tests/test_explanations.py`.
