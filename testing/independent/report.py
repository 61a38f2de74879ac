"""Turns verdicts into Markdown."""

from bisect import bisect_left
from collections import Counter

from checkers import misled_reads
from deadlines import (
    commit_gaps,
    leader_changes,
    lock_waits,
    outcome_waits,
    resend_waits,
    wide_gaps,
)


def tally(names):
    return ", ".join(f"{name} {count:,}" for name, count in Counter(names).most_common())


def longest(waits):
    return f"{max((seconds for _, seconds in waits), default=0):.2f} s"


def aim(history):
    """How soon after an acknowledged commit the aimed faults began, and what they reached."""
    acks = sorted(txn.known for txn in history.commits)
    strikes = [mark["at"] for mark in history.lines["strike"]]
    delays = sorted(1000 * (at - acks[bisect_left(acks, at) - 1]) for at in strikes) or [0]
    lives = {mark["life"]: mark for mark in history.lines["counters"]}.values()
    return (
        f"- {len(strikes)} aimed faults, begun a median of {delays[len(delays) // 2]:.1f} ms "
        f"and at most {delays[-1]:.1f} ms after an acknowledged commit. By the nodes' own counts, "
        f"at least {sum(life['replayed'] for life in lives):,} branches were run again "
        f"and {sum(life['copies'] for life in lives):,} tables copied"
    )


def handovers(history):
    for mark in history.lines["takeover_blocked"]:
        yield (
            f"- {len(leader_changes(history, mark))} of {len(mark['spared'])} spared shards "
            "changed leader or term while takeovers were blocked"
        )


def deposed(history):
    reads = list(misled_reads(history))
    answered = [call for call in reads if call["status"] == 200]
    fresh = sum("snapshot" not in call["request"] for call in answered)
    return (
        f"- {len(reads):,} reads could reach only a deposed leader. {len(answered):,} were "
        f"answered, {fresh:,} of them at a fresh snapshot"
    )


def describe(history, verdicts):
    kinds = "commit", "read", "lookup", "resolve"
    calls = [call for kind in kinds for call in history.lines[kind]]
    outcomes = (txn.answer.get("reason") or txn.outcome for txn in history.transactions)
    lines = [
        f"- {len(calls):,} calls, by status (0 is no answer): "
        + tally(f"`{call['status']}`" for call in calls),
        f"- Outcomes: {tally(outcomes)}",
        f"- {len(history.lines['fault'])} episodes of faults"
        + "".join(
            f", load average {m['load']:.0f} at their end" for m in history.lines["load_ends"]
        ),
        f"- Longest while connected: {longest(outcome_waits(history))} for an outcome, "
        f"{longest(resend_waits(history))} for one by resending alone, "
        f"{longest(lock_waits(history))} for a lock, {longest(commit_gaps(history))} with no sale, "
        f"{longest(wide_gaps(history))} with no commit to every shard",
        aim(history),
        *handovers(history),
        deposed(history),
        *(
            f"- `bench`: {m['bought_per_s'] or 0:,.0f} bought a second, {m['gave_up']} gave up"
            for m in history.lines["bench"]
        ),
        *(
            f"- At the limits: {mark['outcomes']}. Cases: "
            + ", ".join(f"`{name}` {cases:,}" for name, (cases, _) in mark["verdicts"].items())
            for mark in history.lines["limits"]
        ),
        "",
        "| checker | cases | violations |",
        "|---|--:|--:|",
    ]
    lines += [f"| `{name}` | {cases:,} | {len(bad):,} |" for name, (cases, bad) in verdicts.items()]
    if idle := [f"`{name}`" for name, (cases, _) in verdicts.items() if not cases]:
        lines += ["", f"Nothing was checked by {', '.join(idle)}."]
    examples = [f"- `{name}`: {v[:300]}" for name, (_, bad) in verdicts.items() for v in bad[:3]]
    return "\n".join(lines + ["", *examples]).strip() + "\n"
