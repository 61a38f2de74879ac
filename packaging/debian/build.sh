#!/usr/bin/env bash
# Packs a built program and its systemd unit: build.sh [PROGRAM [OUTPUT-DIRECTORY]]
set -euo pipefail
umask 022
here=$(realpath "$(dirname "$0")")
root=$here/../..
program=$(realpath "${1:-$root/target/release/ledgerline}")
out=$(realpath "${2:-$root/target}")

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
tree=debian/ledgerline

install -D -m 755 "$program" $tree/usr/bin/ledgerline
strip --strip-debug $tree/usr/bin/ledgerline
sed 's|/usr/local/bin/|/usr/bin/|' "$root/docs/ledgerline@.service" |
    install -D -m 644 /dev/stdin $tree/usr/lib/systemd/system/ledgerline@.service
install -D -m 644 "$root/LICENSE" $tree/usr/share/doc/ledgerline/copyright
install -m 644 -t $tree/usr/share/doc/ledgerline "$root/CHANGELOG.md" "$root/docs/alerts.yml"
install -D -m 755 -t $tree/DEBIAN "$here/postinst" "$here/prerm"

read -r _ version < <("$program" --version)
cp "$here/control" debian/control
printf 'ledgerline (%s) unstable; urgency=low\n\n  * See CHANGELOG.md.\n\n -- %s  %s\n' \
    "$version" "$(sed -n 's/^Maintainer: //p' debian/control)" "$(date -R)" >debian/changelog
dpkg-shlibdeps $tree/usr/bin/ledgerline
dpkg-gencontrol -P$tree
dpkg-deb --root-owner-group -Zgzip -z6 --build $tree "$out"
