#!/usr/bin/env bash
# Runs every script here once, and prints the last line of each. Exits with 1 unless all passed.
set -uo pipefail
cd "$(dirname "$0")/../.."
status=0
testing/defects/build-earlier.sh earlier obsolete released previous || exit 2
for script in testing/defects/*-*.py; do
    "$script" 2>&1 | tail -n 1 || status=1
done
exit $status
