"""The little that these tools know of a node's files, written apart from the node's own code."""

import os
import re
import struct
import time
from pathlib import Path

PAGE_BYTES = 4096
# A frame's number, the life that wrote it, its checksum, its length and the header's hash.
FRAME_HEADER = struct.Struct("<QQIIQ")


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def take_varint(data: bytes) -> tuple[int, bytes]:
    length = next(at for at, byte in enumerate(data) if byte < 128) + 1
    return sum((byte & 127) << 7 * at for at, byte in enumerate(data[:length])), data[length:]


def salts(cluster: Path) -> dict[str, int]:
    """By replica. One that sets its files aside and starts afresh draws a new salt."""
    found = {}
    for path in cluster.glob("data/*/*/identity"):
        _format, rest = take_varint(path.read_bytes())
        owner_bytes, rest = take_varint(rest)
        found["/".join(path.parts[-3:-1])], _ = take_varint(rest[owner_bytes:])
    return found


def formats(cluster: Path) -> set[int]:
    return {take_varint(path.read_bytes())[0] for path in cluster.glob("data/*/*/identity")}


def witness_directory(cluster: Path) -> Path:
    (cluster_id,) = re.findall(r'(?m)^id = "(.*)"', (cluster / "cluster.toml").read_text())
    return cluster / "runtime" / f"ledgerline-{os.geteuid()}" / str(cluster_id)


def read_witnesses(cluster: Path) -> dict[str, str]:
    """What each witness says, in hexadecimal, without the boot and the date of its writing."""
    found = {}
    for path in witness_directory(cluster).iterdir():
        boot_id_bytes, rest = take_varint(path.read_bytes())
        _seconds, rest = take_varint(rest[boot_id_bytes:])
        _nanoseconds, rest = take_varint(rest)
        found[path.name] = rest.hex()
    return found


def write_witnesses(cluster: Path, witnesses: dict[str, str]) -> None:
    """Leaves them as the release would have, had it just been running on this machine."""
    directory = witness_directory(cluster)
    directory.mkdir(parents=True)
    directory.parent.chmod(0o700)
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes()
    for name, content in witnesses.items():
        # A file that was made after the date in it, or changed long after, passes for a copy.
        (directory / name).touch()
        while True:
            now_ns = time.time_ns()
            date = b"".join(map(varint, divmod(now_ns, 10**9)))
            record = varint(len(boot_id)) + boot_id + date + bytes.fromhex(content)
            (directory / name).write_bytes(record)
            if time.time_ns() - now_ns < 10**8:
                break


def tear_last_frame(replica: Path) -> None:
    """Zeroes the second half of the newest frame of a log that has not reused a file yet."""
    frames = []
    for path in replica.glob("log-*"):
        data, offset = path.read_bytes(), 0
        while offset < len(data):
            number, _, _, length, _ = FRAME_HEADER.unpack_from(data, offset)
            frames.append((number, path, offset + FRAME_HEADER.size, length))
            offset += -(-(FRAME_HEADER.size + length) // PAGE_BYTES) * PAGE_BYTES
    _, path, start, length = max(frames)
    with path.open("r+b") as file:
        file.seek(start + length // 2)
        file.write(bytes(length - length // 2))
