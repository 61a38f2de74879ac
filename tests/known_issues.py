"""Expected failures. Each is named as in the README's known issues."""

import pytest


class StillBroken(AssertionError):
    """Raise it where the bug shows. A test that fails in any other way has really failed."""


def known_issue(name, always=True):
    """A test that passes fails the suite, so that the mark is removed along with the bug.

    For a bug that does not show `always`, a pass is only reported, as XPASS.
    """
    return pytest.mark.xfail(raises=StillBroken, strict=always, reason=f"known issue: {name}")
