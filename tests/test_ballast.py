"""The files that keep room for a replica really take it."""

import subprocess

from harness import dev, eventually


def test_a_sparse_copy_of_a_data_directory_gets_its_ballast_back(tmp_path):
    def take_their_room(directory):
        found = [it.stat() for it in directory.glob("data/orders-0a/*/ballast*")]
        return len(found) == 2 and all(0 < it.st_size <= it.st_blocks * 512 for it in found)

    first, copy = tmp_path / "first", tmp_path / "copy"
    with dev(first, keeps_data=True):
        eventually("the ballast", lambda: take_their_room(first))
    subprocess.run(["cp", "-a", "--reflink=never", "--sparse=always", first, copy], check=True)
    with dev(copy):
        eventually("the copy's ballast", lambda: take_their_room(copy))
