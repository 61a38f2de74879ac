"""What a release stored opens whole in this build. See testing/saved/README.md."""

import shutil

import pytest

from harness import BINARY, ROOT, tool
from saved.check import check, check_archive, unpack
from saved.stories import STORIES

ARCHIVES = sorted(ROOT.glob("testing/saved/*/*.tar.xz"))


def story(archive):
    return archive.name.removesuffix(".tar.xz")


def title(archive):
    return f"{archive.parent.name}-{story(archive)}"


def open_and_check(archive, directory, has_rebooted):
    tool("xz")
    if STORIES[story(archive)].is_secured:
        tool("faketime")
    try:
        check(BINARY.resolve(), directory, unpack(archive, directory), has_rebooted=has_rebooted)
    finally:
        # The logs stay, for whoever looks into a failure.
        shutil.rmtree(directory / "data")
        (directory / "expected.json").unlink()


def test_the_first_release_has_left_a_cluster_of_every_kind():
    kinds = {"stopped", "killed", "five", "secured", "layers", "hollow", "torn", "set-aside"}
    assert {story(it) for it in ARCHIVES if it.parent.name == "f7c2f21"} == kinds


@pytest.mark.parametrize(
    "archive", [it for it in ARCHIVES if STORIES[story(it)].may_reboot], ids=title
)
def test_a_saved_cluster_opens_whole(archive, tmp_path):
    open_and_check(archive, tmp_path, has_rebooted=True)


@pytest.mark.parametrize(
    "archive", [it for it in ARCHIVES if STORIES[story(it)].is_witnessed], ids=title
)
def test_an_upgrade_without_a_reboot_finds_every_disk_current(archive, tmp_path):
    open_and_check(archive, tmp_path, has_rebooted=False)


@pytest.mark.parametrize("archive", [it for it in ARCHIVES if story(it) == "grown"], ids=title)
def test_a_saved_archive_is_restored_whole(archive, tmp_path):
    tool("xz")
    tool("faketime")
    check_archive(BINARY.resolve(), tmp_path, unpack(archive, tmp_path))
    shutil.rmtree(tmp_path)
