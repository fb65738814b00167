"""`chainload run hf://...` puts this folder first in PYTHONPATH. Any Python at all may run this file."""

import os
import sys

_path, _folder = sys.path, os.path.dirname(os.path.abspath(__file__))
_place = [os.path.abspath(_entry) for _entry in _path].index(_folder)

if sys.version_info[:2] >= (3, 8):  # noqa: UP036
    try:
        import _chainload_hub  # noqa: F401
    except ImportError:  # Someone has deleted it.
        pass

# The one that we stand in front of takes our place. If there is none, `site` expects that very error.
_entry, _module = _path.pop(_place), sys.modules.pop(__name__)
try:
    import sitecustomize  # noqa: F401
finally:
    # Launchers make their workers' PYTHONPATH from this list.
    _path.insert(_place, _entry)
