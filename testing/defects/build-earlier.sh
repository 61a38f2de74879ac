#!/usr/bin/env bash
# Builds f7c2f21 as target/earlier/ledgerline, for the scripts about the upgrade from it.
set -euo pipefail
cd "$(dirname "$0")/../.."
[ -x "${LEDGERLINE_EARLIER:-target/earlier/ledgerline}" ] && exit
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git archive f7c2f21 | tar -x -C "$source"
(cd "$source" && cargo build --quiet --locked --release --target-dir target)
install -D "$source/target/release/ledgerline" target/earlier/ledgerline
