#!/usr/bin/env python3
"""As `takeover-asks-jam-links`, but with three commits of 3 MB on links of 10 Mbit/s. Their bytes need 7 s, so the shard must
serve within twice that and five seconds more. Instead it changes its leader every second or two, and each begins again."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
from cluster import run

# That script runs its own check when it is imported, so only what comes before that is taken.
exec(Path(__file__).with_name("takeover-asks-jam-links.py").read_text().rsplit("run(check", 1)[0])
MBIT_S, PROMISED_S, WATCHED_S = 10, 20, 30

run(lambda: time_to_serve(commits=3, documents=12), limit_s=120)
