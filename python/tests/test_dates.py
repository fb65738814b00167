"""A follower looks at its staged files' dates before it swaps."""

import os
from pathlib import Path

import pytest

from chainload._last_look import START_OF_2000, LastLook, file_time
from chainload._version import Version

REF = f"m@{'ab' * 32}"


@pytest.mark.parametrize(("time", "changed"), [(file_time(REF), None), (START_OF_2000, None), (2e9, "w")])
def test_no_agents_date_passes_for_a_write(tmp_path: Path, time: float, changed: str | None) -> None:
    (tmp_path / "model").mkdir()
    (tmp_path / "model/w").touch()
    os.utime(tmp_path / "model/w", (time, time))
    (tmp_path / "link").symlink_to("model")
    assert LastLook(Version(REF, tmp_path / "link", "socket")).changed_file() == changed
