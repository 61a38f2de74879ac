"""Turns verdicts into Markdown, and keeps the verdicts and results in README.md up to date."""

import re
from bisect import bisect_left
from collections import Counter
from pathlib import Path

from checkers import CHECKERS, commit_gaps, leader_changes, lock_waits, outcome_waits, wide_gaps

README = Path(__file__).with_name("README.md")
RUN = re.compile(r"^### (.+?) at `(.+?)`\n.*?(?=^### |\Z)", re.DOTALL | re.MULTILINE)
RESULTS_HEADING = "<!-- check.py rewrites everything below, and the verdicts above. -->\n\n"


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
        f"{longest(lock_waits(history))} for a lock, {longest(commit_gaps(history))} with no sale, "
        f"{longest(wide_gaps(history))} with no commit to every shard",
        aim(history),
        *handovers(history),
        "",
        "| checker | cases | violations |",
        "|---|--:|--:|",
    ]
    lines += [f"| `{name}` | {cases:,} | {len(bad):,} |" for name, (cases, bad) in verdicts.items()]
    examples = [f"- `{name}`: {v[:300]}" for name, (_, bad) in verdicts.items() for v in bad[:3]]
    return "\n".join(lines + ["", *examples]).strip() + "\n"


def update_readme(title, commit, description):
    """Adds a run. Runs of other commits go; a run with a violation stays beside its repeats."""
    promises, results = README.read_text().split(RESULTS_HEADING)
    runs = [
        run[0].strip()
        for run in RUN.finditer(results)
        if run[2] == commit and (run[1] != title or violated_in(run[0]))
    ]
    runs.append(f"### {title} at `{commit}`\n\n{description}".strip())
    results = "\n\n".join(runs) + "\n"
    promises = "".join(with_verdict(row, results) for row in promises.splitlines(keepends=True))
    README.write_text(promises + RESULTS_HEADING + results)


def violated_in(results):
    return set(re.findall(r"^\| `(\w+)` \| [\d,]+ \| [1-9]", results, re.MULTILINE))


def with_verdict(row, results):
    """Fills in the last cell of a promise's row from the checkers that the row names."""
    cells = row.split("|")
    if len(cells) != 5:
        return row
    named = {c.__name__ for c in CHECKERS if f"`{c.__name__}`" in cells[2]}
    if not named:
        return row
    examined = set(re.findall(r"^\| `(\w+)` \| [1-9]", results, re.MULTILINE))
    if "--secure" in cells[2] and "--secure" not in results or not named <= examined:
        cells[3] = " not run "
    else:
        cells[3] = " **violated** " if named & violated_in(results) else " held "
    return "|".join(cells)
