"""The wheel, built around the binary under test and installed where nothing else is."""

import os
import shutil
import subprocess
import sys
import venv
from pathlib import Path

from conftest import BINARY

READ = """
import chainload, importlib.metadata, sys
with chainload.open(sys.argv[1], socket=sys.argv[2]) as model:
    print((model.path / "weights").read_text())
print("chainload", importlib.metadata.version("chainload"))
print(*(it.load().__name__ for it in importlib.metadata.entry_points(group="vllm.general_plugins")))
"""


def test_one_install_brings_the_binary_the_package_and_the_plug_in(cluster, tmp_path):
    pip = [sys.executable, "-m", "pip", "--quiet"]
    # Debugging information would take most of the time.
    subprocess.run(["strip", "-o", tmp_path / "binary", shutil.which(BINARY)], check=True)
    build = ["wheel", "--no-build-isolation", "--wheel-dir", tmp_path, Path(__file__).parent.parent]
    subprocess.run(pip + build, env=os.environ | {"CHAINLOAD_WHEEL_BINARY": tmp_path / "binary"}, check=True)
    [wheel] = tmp_path.glob("chainload-*-py3-none-manylinux_2_*.whl")
    venv.create(tmp_path / "clean")
    subprocess.run([*pip, "--python", tmp_path / "clean", "install", "--no-index", wheel], check=True)

    def run(*argv):
        return subprocess.check_output(argv, env={"PATH": f"{tmp_path}/clean/bin"}, cwd="/", text=True)

    ref, agent = cluster.publish("m", {"weights": b"heavy"}), cluster.add_agent()
    printed = run(
        "chainload", "run", ref, "--socket", agent.socket, "--", "python", "-c", READ, ref, agent.socket
    )
    assert printed.splitlines() == ["heavy", run("chainload", "--version").strip(), "register"]
    assert not list((tmp_path / "clean").rglob("*.pth")), "nothing of ours may run in every Python"
