"""`python -m ledgerline.postgres resolve DSN`"""

import argparse
import logging
import signal
import sys

import psycopg

from .._sync import Client
from ._resolver import Resolver, Unfit


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m ledgerline.postgres")
    resolve = parser.add_subparsers(required=True, dest="command").add_parser(
        "resolve",
        help="end the prepared transactions that applications have left",
        description="Runs for ever, and serves applications in any language. Several may run. "
        "The cluster is the one in LEDGERLINE_URLS, LEDGERLINE_TOKEN and LEDGERLINE_CA.",
    )
    resolve.add_argument(
        "dsn",
        metavar="DSN",
        help="the primary itself, not a pooler, as the role that prepares. Other users can see "
        "arguments, so give a password in PGPASSWORD or ~/.pgpass",
    )
    arguments = parser.parse_args()
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    logging.getLogger("ledgerline.postgres").setLevel(logging.INFO)
    # It may end at any point, and would otherwise wait for its questions.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    try:
        Resolver(Client(), arguments.dsn).run(lambda: print("ready", flush=True))
    except (OSError, ValueError, Unfit, psycopg.Error) as failure:
        sys.exit(f"error: {failure}")


main()
