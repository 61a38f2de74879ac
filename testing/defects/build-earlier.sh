#!/usr/bin/env bash
# Builds earlier releases as target/NAME/ledgerline, for the scripts about upgrades. Without a name, it builds `earlier`.
set -euo pipefail
cd "$(dirname "$0")/../.."
declare -A commits=([earlier]=f7c2f21 [obsolete]=372662da [released]=c05bddb9 [previous]=e3bb3c84)
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
for name in "${@:-earlier}"; do
    variable=LEDGERLINE_${name^^}
    [ -x "${!variable:-target/$name/ledgerline}" ] && continue
    mkdir "$source/$name"
    git archive "${commits[$name]}" | tar -x -C "$source/$name"
    (cd "$source/$name" && cargo build --quiet --locked --release --target-dir target)
    install -D "$source/$name/target/release/ledgerline" "target/$name/ledgerline"
    rm -rf "${source:?}/$name"
done
