"""Breadth-first search of every interleaving of a model's steps."""

from collections import deque
from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

State = TypeVar("State", bound=Hashable)


def explore(
    start: State,
    steps: Callable[[State], Iterable[tuple[str, State]]],
    is_broken: Callable[[State], bool],
) -> str:
    """Returns a verdict of one line, with the shortest way to a broken state if there is one."""
    parents: dict[State, tuple[State, str] | None] = {start: None}
    queue = deque([start])
    while queue:
        state = queue.popleft()
        if is_broken(state):
            names = []
            while parent := parents[state]:
                state, name = parent
                names.append(name)
            return f"BROKEN: {'; '.join(reversed(names))}"
        for name, after in steps(state):
            if after not in parents:
                parents[after] = (state, name)
                queue.append(after)
    return f"holds in {len(parents):,} states"
