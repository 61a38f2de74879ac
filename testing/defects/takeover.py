"""For the scripts in which a restored cluster takes over a running one's addresses."""

from archived import Local, command, last_line
from cluster import kv, require


def restore(old):
    old.must("backup", "--to", old.dir / "backup")
    restored = command("restore", "--from", old.dir / "backup", "--dir", old.dir / "restored")
    require(restored.returncode == 0, f"the restore failed: {last_line(restored)}")
    return Local(restored=old.dir / "restored")


def hand_over(old, new, count):
    """So many of the old coordinators stop, and the restored cluster's take their addresses."""
    old.kill(old.coordinators[:count])
    for was, node in zip(old.coordinators[:count], new.coordinators[:count], strict=True):
        new.file.write_text(new.file.read_text().replace(node.url.split("//")[1], was.url.split("//")[1]))
        node.url = was.url
    new.kill(new.coordinators)
    new.restart(new.coordinators)
    new.commit_for_sure([kv("put", "gala", key="open", value="yes")])
