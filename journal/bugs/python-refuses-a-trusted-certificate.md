# The Python client refused an authority in OpenSSL's trusted form

**Found** on `76122f10` by an independent check of the clients and the mirror.

**How it showed.** With a `ca_file` that says `BEGIN TRUSTED CERTIFICATE`, as `openssl x509 -trustout` writes, `Client()` raises `SSLError: no start line`. `ssl`'s `cafile`, which the client used before, connects with it. No answer is wrong.

**Promise.** `sdk/python/README.md`: `ca_file` is the cluster's certificate authority. No document names this form, so it is only a regression.

**Cause.** [The fix for byte-order marks](python-misreads-a-joined-authority.md), `84c2d520`, changed `cafile` to `cadata` in `_tls.py`. That reads only plain certificates.

**Fix.** A file in that form is given to OpenSSL by its name, as before.

**Cost.** None.

**Test.** `test_an_authority_may_be_in_openssls_trusted_form`. The script is [`python-refuses-a-trusted-certificate.py`](../../testing/defects/python-refuses-a-trusted-certificate.py).
