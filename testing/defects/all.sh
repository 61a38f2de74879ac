#!/usr/bin/env bash
# Runs every script here, and prints the last line of each. Exits with 1 unless all passed.
set -uo pipefail
cd "$(dirname "$0")/../.."
status=0
testing/defects/build-earlier.sh earlier obsolete released previous || exit 2
for script in testing/defects/*-*.py; do
    "$script" 2>&1 | tail -n 1 || status=1
done
# Without this, neither side of their partitions may sell, so they check no sale.
for script in testing/defects/{seat-is-sold-twice-after-a-machine-was-rebuilt,sale-is-called-aborted-after-a-coordinator-moved}.py; do
    "$script" --majority 2>&1 | tail -n 1 || status=1
done
exit $status
