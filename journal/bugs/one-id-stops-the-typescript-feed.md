# One hand-made id stopped every TypeScript reader of the feed

**Found by** an independent check of the clients, in 0.4.

**How it showed.** A writer committed under an id made of a date, a 7 and a hash. TypeScript's feed then ended at that commit every time, and both accounts' entries threw a `TypeError`.

**Cause.** The cluster tests only an id's version. The client spelt ids with the `uuid` package, which also tests the variant bits.

**Fix.** The client spells and parses ids by itself. To refuse such ids in the cluster would not help, since some may have committed. The other four clients had no such check.

**Test.** `test_an_id_with_other_variant_bits_is_read_back_everywhere` in `sdk/conformance/test_data.py`.

**Cost.** None.
