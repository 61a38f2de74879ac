"""A file system in a file, which can be filled, stalled or cut from its power. It needs root.

It is mounted in a namespace of its own, so that nobody else sees it and it goes with the run.
"""

import contextlib
import ctypes
import fcntl
import os
import shutil
import struct
import subprocess

from cluster import Stuck

CLONE_NEWNS = 0x20000
SIZE = 64 * 2**30  # The file is sparse.
SHUT_DOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, and its flag NOLOGFLUSH.


def run(*command):
    subprocess.run(command, check=True)


def enter_own_mounts():
    """Call it before starting any thread or process."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    run("mount", "--make-rprivate", "/")


class Volume:
    """Holds the data directories of these nodes, at their usual paths. They must not be running
    when it is entered, mounted again or left."""

    def __init__(self, directory, nodes):
        self.image, self.root, self.nodes = directory / "volume.img", directory / "volume", nodes

    def enter(self):
        self.root.mkdir(exist_ok=True)
        with self.image.open("wb") as image:
            image.truncate(SIZE)
        run("mkfs.ext4", "-q", "-m0", "-Elazy_itable_init,lazy_journal_init", self.image)
        self.mount()
        run("cp", "-a", *(node.data_dir for node in self.nodes), self.root)
        run("sync", "--file-system", self.root)
        self.bind()

    def leave(self):
        self.unbind()
        for node in self.nodes:
            node.wipe_disk()
            shutil.copytree(self.root / node.data_dir.name, node.data_dir)
        run("umount", self.root)
        self.image.unlink()

    def mount(self):
        run("mount", "-o", "loop,noinit_itable", self.image, self.root)

    def bind(self):
        for node in self.nodes:
            run("mount", "--bind", self.root / node.data_dir.name, node.data_dir)

    def unbind(self):
        run("umount", *(node.data_dir for node in self.nodes))

    def fill(self):
        with (self.root / "filler").open("wb") as filler:
            end = 0
            for power in range(SIZE.bit_length(), 11, -1):
                with contextlib.suppress(OSError):
                    os.posix_fallocate(filler.fileno(), end, 2**power)
                    end += 2**power

    def stall(self, seconds):
        """The shell thaws it even if the check is killed meanwhile."""
        script = f'fsfreeze --freeze "$0" && sleep {seconds} && fsfreeze --unfreeze "$0"'
        subprocess.run(["sh", "-c", script, self.root], check=True, start_new_session=True)

    def cut_power(self):
        """Drops whatever was not synced, and fails every later write and sync."""
        with (self.root / "unsynced").open("wb", buffering=0) as file:
            file.write(b"unsynced")
            fcntl.ioctl(file, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSHING))

    def restore_power(self):
        self.unbind()
        run("umount", self.root)
        self.mount()
        self.bind()
        if (path := self.root / "unsynced").exists() and path.read_bytes() == b"unsynced":
            raise Stuck("the power cut was none: a write that was never synced is there")
