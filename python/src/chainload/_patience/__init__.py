"""Under `run --early`, makes a version that is still arriving look whole to the Python code in a process.

Engines ask whether a weights file exists, and on a "no" they carry on with a guess. They do so in many
places, which change with each release. So we answer for all of them: asking about a file that has not
arrived describes it, and opening one waits. Native code that we miss gets ENOENT.

There are three ways in, and the first to come does the work: the wheel's `chainload_early.pth`, the
`sitecustomize` that `run` puts on `PYTHONPATH` with its own copy of this code, and the vLLM plug-in.
"""

from .._version import inherited
from .awaited import Awaited
from .stand_ins import is_patient, make_files_wait, replace_everywhere

__all__ = ["Awaited", "make_files_wait", "replace_everywhere", "start"]


def start() -> None:
    if not is_patient() and (awaited := Awaited(inherited())):
        make_files_wait(awaited)
