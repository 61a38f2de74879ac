#!/usr/bin/env python3
"""The Python client takes the files of authorities that it took before, such as one from `openssl x509 -trustout`.

It now gives OpenSSL the file's text, and that way passes over each `BEGIN TRUSTED CERTIFICATE`.

The controls are the plain file with the client, and the trusted form with `ssl`'s `cafile`, which the client used before.
"""

import ssl
import subprocess

import python_client
from cluster import Cluster, require, run


def check():
    ledgerline = python_client.load()
    with Cluster(secure=True) as cluster:
        plain, trusted = cluster.dir / "keys/ca.crt", cluster.dir / "trusted.crt"
        subprocess.run(["openssl", "x509", "-in", plain, "-addtrust", "serverAuth", "-trustout", "-out", trusted], check=True)

        def failure_with(file):
            try:
                with ledgerline.Client(python_client.urls(cluster), token=cluster.token, ca_file=file) as client:
                    client.read_all()
            except (ssl.SSLError, ledgerline.Error) as failure:
                return failure
            return None

        cluster.tls = ssl.create_default_context(cafile=trusted)
        require(not failure_with(plain) and cluster.read([]).ok, "a control failed")
        failure = failure_with(trusted)
        return not failure, f"with the authority in its trusted form: {failure or 'it reads'}"


run(check)
