"""What docs/api.md says that a document is, and texts that are one, or nearly."""

import json
from dataclasses import dataclass

REFUSED = object()
DEEPEST = 32
RESERVED = "$serde_json::private::"
NAMES = [
    "a",
    "b",
    "",
    "é",
    "e\u0301",
    "\0",
    '"',
    "\\",
    "/",
    "😀",
    "\uffff",
    "a\0",
    "\x7f",
    "\u2028",
    "$serde_json",
]
NUMBERS = [
    "1",
    "1.0",
    "-0",
    "0",
    "1e0",
    "1E0",
    "1e+0",
    "1e999",
    "-1e-999",
    "18446744073709551616",
    "0." + "3" * 60,
]
HOSTILE = [
    *(b"[" * depth + b"]" * depth for depth in (30, 33, 200, 100_000)),
    *(b'{"a":' * depth + b"1" + b"}" * depth for depth in (31, 32, 33)),
    rb'{"a":1,"\u0061":2}',
    rb'[{"x":{"/":1,"\/":1}}]',
    '{"😀":1,"\\ud83d\\ude00":2}'.encode(),
    rb'{"\u0024serde_json::private::RawValue":"1"}',
    rb'[{"a":1,"$serde_json::private::Number":"1"}]',
    rb'{"a":"$serde_json::private::RawValue"}',
    *(rb'"\ude00\ud83d"', rb'"\ud83d\u0041"', rb'"\ud83d\\ude00"', rb'["\udc00"]', rb'"\\ud83d"'),
    *(rb'"\uD83D\uDE00"', rb'"\u+123"', rb'"\u 123"', rb'"\x41"', rb'"\u12"', b'"\t"', b'"\0"'),
    *(b'"\xed\xa0\xbd"', b'"\xc0\x80"', b'"\xff"', b"\xef\xbb\xbf{}", b"\x0c1", b"\xc2\xa01"),
    *(b"01", b"1.", b".5", b"+1", b"-", b"1e", b"0x1", b"NaN", b"Infinity", b"tru", b"1 2", b""),
    *(b"[1,]", b'{"a":1,}', b"{a:1}", b"{'a':1}", b"/**/1", b"{} x", b"null", b" \r\n\t[ ] "),
    b"9" * 5000,
]


@dataclass(frozen=True)
class Number:
    """Equal to another only if it is written alike."""

    text: str


class Members(list):
    """An object's members as they were written."""


def parse(text, **options):
    return json.loads(text.decode(), parse_int=Number, parse_float=Number, **options)


def is_utf8(text):
    return text.decode(errors="ignore").encode() == text


def checked(value, depth=0):
    if isinstance(value, str):
        value.encode()  # Half of a surrogate pair raises.
    if not isinstance(value, list):
        return value
    if depth == DEEPEST:
        raise ValueError("too deep")
    if not isinstance(value, Members):
        return [checked(item, depth + 1) for item in value]
    if len(dict(value)) < len(value) or any(name.startswith(RESERVED) for name, _ in value):
        raise ValueError("a repeated or reserved name")
    return {checked(name): checked(item, depth + 1) for name, item in value}


def accept(text):
    """The value of a document, or `REFUSED`."""
    try:
        return checked(parse(text, object_pairs_hook=Members, parse_constant=int))
    except (ValueError, RecursionError):
        return REFUSED


def matches(value, where):
    fields = value if isinstance(value, dict) else {}
    return all(fields.get(name, REFUSED) == wanted for name, wanted in where.items())


def spell(value, rng):
    """One of the value's spellings: any order of members, white space and escapes."""
    gap = rng.choice([b"", b"", b" ", b"\n\t"])
    if isinstance(value, (dict, Members)):
        members = list(value.items() if isinstance(value, dict) else value)
        rng.shuffle(members)
        return (
            b"{%b}" % b",".join(spell(name, rng) + b":" + spell(v, rng) for name, v in members)
            + gap
        )
    if isinstance(value, list):
        return b"[" + gap + b",".join(spell(item, rng) for item in value) + b"]"
    if isinstance(value, Number):
        return value.text.encode() + gap
    if isinstance(value, str) and rng.random() < 0.4:
        units = value.encode("utf-16-be").hex(" ", 2).split()
        return gap + b'"%b"' % "".join(f"\\u{rng.choice([u, u.upper()])}" for u in units).encode()
    return gap + json.dumps(value, ensure_ascii=False).encode()


def draw(rng):
    """Mostly an object, over few enough names that two of them meet, and sometimes repeat one."""

    def value(depth):
        kind = rng.random() * (0.33 if depth == 0 else 1) + 0.15 * depth
        if kind < 0.3 or (depth < 3 and kind < 0.55):
            names = rng.choices(NAMES, [6, 4] + [1] * (len(NAMES) - 2), k=rng.randrange(4))
            return Members((name, value(depth + 1)) for name in names)
        if kind < 0.65:
            return [value(depth + 2) for _ in range(rng.randrange(3))]
        return rng.choice(
            [None, None, True, False, rng.choice(NAMES), *map(Number, rng.sample(NUMBERS, 3))]
        )

    return spell(value(0), rng)
