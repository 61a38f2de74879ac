#!/usr/bin/env bash
# Runs an earlier release's clients, commands and documented examples against this build's nodes.
#
#     testing/drills/earlier-clients.sh OLD_CHECKOUT OLD_BINARY NEW_BINARY
#
# It does so twice, unless FORMED_BY is `released` or `new`: on upgraded clusters, and on those that this build forms.
# It takes a few minutes, and needs cargo, curl and the .venv of `cargo xtask setup`.
set -euo pipefail
if [ $# != 3 ]; then
    echo "usage: $0 OLD_CHECKOUT OLD_BINARY NEW_BINARY" >&2
    exit 2
fi
if [ -z "${FORMED_BY-}" ]; then
    FORMED_BY=released "$0" "$@"
    FORMED_BY=new exec "$0" "$@"
fi
root=$(realpath "$(dirname "$0")/../..")
checkout=$(realpath -e "$1")
scratch=$(mktemp -d -t ledgerline-XXXXXX)
trap 'rm -rf "$scratch"' EXIT

# `dev` puts its own directory on the examples' PATH, so this is the `ledgerline` that they find.
mkdir "$scratch/bin"
cp "$2" "$scratch/bin/released"
cp "$3" "$scratch/bin/new"
echo "$FORMED_BY" > "$scratch/bin/founder"
cd "$scratch"
cat > bin/ledgerline <<END
#!/bin/sh
if [ "\$1" = dev ]; then exec "$scratch/bin/upgraded" "\$@"; else exec "$scratch/bin/old" "\$@"; fi
END
# As the changelog says, an earlier command cannot use a cluster that this build has formed.
# So `dev` runs one that the earlier release has formed, and this build has upgraded.
# With FORMED_BY=new, the commands are this build's, and only the libraries and examples are earlier.
cat > bin/upgraded <<'END'
#!/usr/bin/env bash
set -eu
bin=$(dirname "$0") directory=dev-cluster last=
for word; do
    if [ "$last" = --dir ]; then directory=$word; fi
    last=$word
done
if [ "$(cat "$bin/founder")" = released ] && [ ! -e "$directory/cluster.toml" ]; then
    for build in released new; do
        exec 3< <(exec "$bin/$build" "$@")
        dev=$!
        trap 'kill "$dev" && wait "$dev" || true' EXIT
        read -r -u 3 _
        if [ "$build" = new ]; then (source "$directory/env" && "$bin/new" upgrade finish >&2); fi
        kill "$dev"
        wait "$dev"
        trap - EXIT
    done
fi
exec "$bin/new" "$@" 3<&-
END
# The changelog also says that earlier commands need `nodes-ca.crt`, to call store nodes that have new keys.
cat > bin/old <<END
#!/bin/sh
if [ "$FORMED_BY" = new ]; then exec "$scratch/bin/new" "\$@"; fi
case "\${LEDGERLINE_CA-}" in */keys/ca.crt) LEDGERLINE_CA="\${LEDGERLINE_CA%ca.crt}nodes-ca.crt" ;; esac
exec "$scratch/bin/released" "\$@"
END
chmod +x bin/ledgerline bin/upgraded bin/old
unset "${!LEDGERLINE_@}"
export PATH="$scratch/bin:$PATH" LEDGERLINE_RUNTIME_DIR="$scratch" LEDGERLINE_REQUIRE_TOOLS=1
export PYTHONPATH="$checkout/sdk/python/src" PYTHONDONTWRITEBYTECODE=1
python="$root/.venv/bin/python"

cp "$checkout/Cargo.lock" .
cat > Cargo.toml <<END
workspace = {}
package = { name = "earlier-client", edition = "2024" }
bin = [{ name = "earlier-client", path = "$root/testing/drills/earlier_client.rs" }]
profile.dev.debug = false

[dependencies]
ledgerline-client.path = "$checkout/crates/client"
serde_json = "1"
tokio = { version = "1", features = ["macros", "rt-multi-thread"] }
END
CARGO_TARGET_DIR="$root/target/earlier-client" cargo build --quiet

sell() {
    echo "== $1: the Rust client, the Python shop and the commands"
    "$root/target/earlier-client/debug/earlier-client" "$1"
    "$python" "$checkout/sdk/python/examples/ticket_shop.py"
    id=$(new id)
    put='{"op": "kv.put", "store": "seats", "partition": "cli", "key": "'$1'", "value": "'$id'"}'
    echo '{"id": "'"$id"'", "ops": ['"$put"']}' | old send -
    old lookup "$id" ${options:+--as-app root}
    old resolve "$id" ${options:+--as-app root}
    old read seats cli "$1" | grep "$id"
    old locks
}

for options in "" "--secure"; do
    exec 3< <(exec upgraded dev --dir "cluster$options" $options)
    dev=$!
    trap 'kill "$dev" && wait "$dev" || true; rm -rf "$scratch"' EXIT
    read -r -u 3 ready
    echo "$ready"
    (
        source "cluster$options/env"
        sell fresh
        old status
        old bench "$checkout/workloads/smoke.toml" --cluster "$LEDGERLINE_CLUSTER" | tail -n 3
        if [ "$options" ]; then
            token=$(old token create --app earlier read:seats)
            LEDGERLINE_TOKEN=$token old read seats cli
            old token revoke "$(old token list | cut -d ' ' -f 1)"
        fi

        # Applications keep the cluster file that they were given.
        cp "$LEDGERLINE_CLUSTER" "cluster$options/first.toml"
        host=127.$((RANDOM % 250 + 1)).$((RANDOM % 250 + 1)).1
        spares=$(new host add "$host" --spares 9 --coordinators 0 | grep -o 'spare-[0-9]*')
        trap 'jobs -p | xargs -r kill; wait' EXIT
        for name in $spares; do
            new node --name "$name" --data-dir "cluster$options/data/$name" 2> "$name.log" &
        done
        tries=0
        until new status | grep -E '^([0-9]+) of \1 nodes answered'; do
            ((++tries < 100))
            sleep 0.2
        done
        new store add gifts:kv:1
        new shard split seats-0
        LEDGERLINE_CLUSTER="$scratch/cluster$options/first.toml" sell grown
    )
    kill "$dev"
    wait "$dev"
    trap 'rm -rf "$scratch"' EXIT
done

echo "== The earlier release's own tests of its Python client, its shop and its documents"
cd "$checkout"
LEDGERLINE_BINARY="$scratch/bin/ledgerline" "$python" -m pytest -q -p no:cacheprovider \
    --basetemp "$scratch/tests" tests/test_{client*,documents,ticket_shop,transact_with_id}.py
echo "The earlier release's clients work, with FORMED_BY=$FORMED_BY."
