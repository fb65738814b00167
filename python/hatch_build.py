"""Puts the `chainload` binary into the wheel, so that one `pip install` brings everything.

It is built for release, unless `CHAINLOAD_WHEEL_BINARY` names one that is already built. An editable
install has no binary.
"""

import json
import os
import platform
import re
import subprocess
import tempfile
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Binary(BuildHookInterface):
    def initialize(self, version, build_data):
        if version == "editable":
            return
        binary = Path(os.environ.get("CHAINLOAD_WHEEL_BINARY") or self.build_binary()).resolve()
        build_data["shared_scripts"] = {str(binary): "chainload"}
        repository = Path(self.root).parent
        # Removed when the build ends.
        self.scratch = tempfile.TemporaryDirectory()
        notices = Path(self.scratch.name) / "notices"
        notices.write_bytes(subprocess.check_output([repository / "scripts/licences", "--notices"]))
        build_data["extra_metadata"] = {
            str(repository / "LICENSE"): "LICENSE",
            str(notices): "THIRD-PARTY-LICENSES",
        }
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-manylinux_2_{oldest_glibc(binary)}_{platform.machine()}"

    def build_binary(self):
        build = "cargo build --locked --release --package chainload --message-format json-render-diagnostics"
        messages = subprocess.check_output(build.split(), cwd=Path(self.root).parent).splitlines()
        return next(it["executable"] for it in map(json.loads, reversed(messages)) if it.get("executable"))


def oldest_glibc(binary):
    """The minor version that the binary needs. It links to nothing else but libgcc."""
    needs = subprocess.check_output(["readelf", "--version-info", binary], text=True)
    return max(map(int, re.findall(r"GLIBC_2\.(\d+)", needs)), default=17)
