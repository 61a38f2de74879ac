# The Java client refused some host names

**Found** by an independent check of public bug reports and outside documentation.

**How it showed.** The Java client could not reach a host whose name had an underscore or a final dot.

**Cause.** `URI.getHost()` is null for the first, in the client and in gRPC's resolver. The JDK matches neither kind of name with a certificate.

**Fix.** The client parses the URL and looks the host up itself. For these names alone it compares the certificate's names itself, exactly, and has the JDK check the chain.

**Not chosen.** To leave the dot out of new certificates would not help a cluster that has its keys.

**Cost.** A wildcard does not cover a name with an underscore.

**Tests.** `test_a_host_may_have_any_name_that_its_certificate_has`. The script is [`java-client-refuses-host-names.py`](../../testing/defects/java-client-refuses-host-names.py).
