"""JSON that keeps every number as it was written, as the document stores do."""

import json
import re
from collections.abc import Mapping
from decimal import Decimal
from json.encoder import encode_basestring as _string
from typing import Any, TypeAlias

Json: TypeAlias = Any
"""Whatever the `json` module can write, or a `Decimal`."""

_NUMBER = re.compile(r"-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?")


class Number(float):
    """A number in a document that a `float` would spell differently, such as 19.90.

    It is written back with the very digits that it came with. Arithmetic gives an ordinary `float`,
    which may round: for exact sums use `Decimal(str(number))`, and put that in the document.
    """

    text: str

    def __new__(cls, text: str) -> "Number":
        if not _NUMBER.fullmatch(text):
            raise ValueError(f"JSON has no number {text!r}")
        number = super().__new__(cls, text)
        number.text = text
        return number

    def __repr__(self) -> str:
        return self.text

    def __reduce__(self) -> tuple[type["Number"], tuple[str]]:
        return Number, (self.text,)


def decode(text: bytes) -> Json:
    return json.loads(text, parse_float=_fraction, parse_int=_integer)


def _fraction(text: str) -> float:
    return number if repr(number := float(text)) == text else Number(text)


def _integer(text: str) -> int | float:
    if len(text) < 20 and text != "-0":
        return int(text)
    # Python limits the digits that `int` and `str` convert between each other, but not a `Decimal`.
    return Number(text) if text == "-0" else int(Decimal(text))


def encode(value: Json) -> str:
    if isinstance(value, str):
        return _string(value)
    if type(value) is int and value.bit_length() <= 64:
        return str(value)
    if type(value) is dict or isinstance(value, Mapping):
        # Most members are strings, for which two more calls would be most of the cost.
        members = [
            f"{_string(name)}:{_string(member)}"
            if type(member) is type(name) is str
            else f"{_name(name)}:{encode(member)}"
            for name, member in value.items()
        ]
        return "{" + ",".join(members) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(encode, value)) + "]"
    if isinstance(value, Number):
        return value.text
    if isinstance(value, int | Decimal) and not isinstance(value, bool):
        if not (exact := Decimal(value)).is_finite():
            raise ValueError(f"JSON has no number {value}")
        return str(exact)
    return _plain(value)


def _name(name: object) -> str:
    """As the `json` module does, this takes a number, a `bool` or None for its spelling."""
    if isinstance(name, str):
        return _string(name)
    if not isinstance(name, int | float | None):
        raise TypeError(f"a {type(name).__name__} cannot name a member of a JSON object")
    return _plain(encode(name))


_plain = json.JSONEncoder(ensure_ascii=False, allow_nan=False).encode
