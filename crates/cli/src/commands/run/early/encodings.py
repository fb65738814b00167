"""Python imports `encodings` before all else, even with -S. So this sees to it that our `sitecustomize` runs,
though another may have been put before it on PYTHONPATH.

Any Python may run it, so it keeps to syntax that all of them know. It can import nothing but `sys`.
"""

import sys


def start_without_site(frame, event, value):
    """Called for all Python code, until Python is ready."""
    if "open" not in frame.f_builtins:
        return
    sys.setprofile(None)
    # The script's folder has been added meanwhile, and may hide the modules that we need.
    later, sys.path[:] = sys.path[:], first
    try:
        with open(here + "/sitecustomize.py", "rb") as code:
            exec(code.read(), {"__name__": "chainload_start"})
    finally:
        sys.path[:] = later


def hide_from(finder):
    """Nobody is to find this file again, such as a tool like PyInstaller that wants the real one."""
    find = finder.find_spec
    finder.find_spec = lambda fullname, target=None: None if fullname == "encodings" else find(fullname, target)


here = __file__.rpartition("/")[0]
# A finder's path may be absolute where its entry in `sys.path` is not.
for finder in sys.path_importer_cache.values():
    if hasattr(finder, "find_spec") and getattr(finder, "path", "").rstrip("/") == here:
        hide_from(finder)
sys.path[:] = [it for it in sys.path if it.rstrip("/") != here]
ours = sys.modules.pop("encodings")
__import__("encodings")
sys.path.insert(0, here)
if sys.flags.no_site or sys.version_info < (3,):  # Python 2 has run `site` already.
    first = sys.path[:]
    sys.setprofile(start_without_site)
