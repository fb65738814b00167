"""`chainload run --early` puts this on PYTHONPATH, so that Python code waits for files that are arriving.

Any Python may run it, so it keeps to syntax that all of them know.
"""

import os
import sys


def wait_for_every_file():
    import json
    import time

    for version in json.loads(os.environ.get("CHAINLOAD_ARRIVING") or "[]"):
        for folder, _, names in os.walk(version["path"]):
            for path in [os.path.join(folder, name) for name in names]:
                while os.path.islink(path) and not os.path.exists(path):
                    time.sleep(0.05)


def start():
    if sys.version_info < (3, 10):
        wait_for_every_file()
    elif not hasattr(os.stat, "chainload_awaited"):
        try:
            __import__("_chainload._patience")._patience.start()
        except Exception:
            wait_for_every_file()


def give_way():
    """Runs the `sitecustomize` that this one hides, if there is one."""
    here = os.path.dirname(__file__)
    sys.path[:] = [it for it in sys.path if it.rstrip("/") != here]
    ours = sys.modules.pop("sitecustomize")
    try:
        __import__("sitecustomize")
    except ImportError as error:
        if getattr(error, "name", "sitecustomize") != "sitecustomize":
            raise
    finally:
        sys.modules.setdefault("sitecustomize", ours)
        # Launchers make their workers' PYTHONPATH from `sys.path`. There we must come before the real `encodings`.
        standard = os.path.dirname(os.__file__)
        sys.path.insert(sys.path.index(standard) if standard in sys.path else 0, here)


start()
if __name__ == "sitecustomize":
    give_way()
