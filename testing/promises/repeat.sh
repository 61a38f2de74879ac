#!/bin/bash
# repeat.sh LEDGERLINE quick|grow|change|full|peak|twelve: the repeat check of promises.md. It goes on after a failure, and ends with each run's verdict.
# It exits with 1 if any run did, or else 2, or else 3, or else 0. README.md says what those mean.
here=$(dirname "$(realpath "$0")")
binary=$(realpath "${1:?usage: repeat.sh LEDGERLINE quick|grow|change|full|peak|twelve}")
verdicts=$(mktemp) worst=0
trap 'rm -f "$verdicts" "$verdicts.out"' EXIT

step() {
    echo "=== $*"
    env "$@" 2>&1 | tee "$verdicts.out"
    status=${PIPESTATUS[0]}
    printf '%s\n    exit %s: %s\n' "$*" "$status" "$(tail -n 1 "$verdicts.out")" >> "$verdicts"
    case $status in 0 | 2 | 3) ;; *) status=1 ;; esac
    [ "$status" = 0 ] || [ "$worst" != 0 -a "$worst" -le "$status" ] || worst=$status
}
load() { # SEED [SETTING...]
    seed=$1 && shift
    step ONCE=true RATE=0.2 DISK=34G "$@" "$here/run.sh" "$binary" 1500 "$seed"
}

case ${2:-} in
quick) # 16 cores
    step "$here/surface.py" "$binary"
    load 21 DISK=16G REPLICAS=3 FAULTS='^(kill:every|term|race|pause:every-leader|churn:shard.dec|limbo|storm|freeze|isolate:(every|coord)|from-one-follower:shard|old-rebooted|damaged|trap-(old|empty):shard|(thin|starve):decision|nearly-full|power(:|-vouch)|outage:seats|archive-killed|cold:payments|clock:|literal:(two|one|power)|whole-old|one-link-member|flood-everywhere)'
    load 22 DISK=16G REPLICAS=5 LAYOUT=init FAULTS='^(two-(killed:leaders|isolated:catalog|emptied)|blackout-but-one|outage:decision|one-link:decision|copy-killed|(thin|starve):seats|trap-(old|two-empty|two-old):decision|literal:three|clock-far:decision)'
    ;;
grow) # 16 cores
    load 23 DISK=16G REPLICAS=3 GROW=10 FAULTS='^((kill|pause|isolate|churn):catalog|kill:(coordinators|stores)|storm|freeze|power:|old-rebooted|whole-old)'
    ;;
change) # 16 cores
    load 24 DISK=16G REPLICAS=3 RATE=0.1 CHANGE=true SKIP='^(reshape|replace-all)'
    load 25 DISK=16G REPLICAS=3 RATE=0.1 CHANGE=true FAULTS='^replace-all'
    ;;
full) # 16 cores
    step "$here/surface.py" "$binary"
    load 11 REPLICAS=3
    load 12 REPLICAS=5 SKIP='^trap-two-old'
    load 14 REPLICAS=5 FAULTS='^trap-two-old'
    load 15 REPLICAS=5 FAULTS='^trap-two-old:catalog' # 14 never reaches it if its first fault halts the cluster.
    load 16 REPLICAS=5 LAYOUT=init FAULTS='^(outage|blackout|power|one-link|flood|thin|starve|two-|literal|trap-two-empty|race|storm)'
    load 17 REPLICAS=3 CHANGE=true FAULTS='^reshape'
    ;;
peak) # 32 cores
    faults='^(kill:every|term|race|pause:every|isolate:(every|coord)|storm|old-rebooted|empty|power:|two-(killed:leaders|emptied))'
    load 31 RATE=0.5 REPLICAS=3 FAULTS="$faults" # The default shape carries half of the peak, and not all of it.
    load 32 RATE=0.5 REPLICAS=5 FAULTS="$faults"
    load 33 RATE=1.0 DISK=60G REPLICAS=5 LAYOUT=init SHAPE=brambleway FAULTS="$faults"
    # Overloaded on purpose: `resumes` cannot hold, and every answer must still be right.
    load 34 RATE=1.0 REPLICAS=3 FAULTS='^(kill:every-leader|race|pause:every-leader|isolate:every-leader|old-rebooted|empty:decision|power:)'
    ;;
twelve) # 24 cores. FROM is the program of the last release.
    earlier=${FROM:?set FROM to the program of the last release}
    default=(REPLICAS=12 LAYOUT=zones SECURE=true DISK=60G)
    faults='^((kill|pause|isolate):every-leader|race|storm|power:|power-but-one|old-rebooted|empty:shard|five-(emptied|isolated)|trap-five-mixed|zone-killed)'
    load 51 "${default[@]}" FROM= SHAPE=brambleway RATE=0.8 FAULTS="$faults"
    load 53 "${default[@]}" FROM= SHAPE=brambleway RATE=0.4 FAULTS="$faults"
    load 52 "${default[@]}" FROM="$earlier" RATE=0.1 CHANGE=true FAULTS='^(split:seats&kill|split:payments&power|merge:seats&flap|refound:|zone-emptied|five-old|home:zone-isolated)'
    ;;
*) echo "usage: repeat.sh LEDGERLINE quick|grow|change|full|peak|twelve" && exit 2 ;;
esac
printf '\n%s\n' "$(cat "$verdicts")"
exit $worst
