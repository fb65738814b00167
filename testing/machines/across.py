"""Plays a run on a list of machines from this one, through `ssh` or the like, and brings the results back."""

import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

RIG = Path(__file__).resolve().parent


def play(via: list[str], hosts: Path, binary: Path, scenario: str, flags: list[str], results: Path) -> bool:
    """Each machine gets the rig, the binary and the list in a temporary folder. True if all played."""
    files = {"hosts": hosts, "chainload": binary}
    if Path(scenario).is_file():
        files[Path(scenario).name] = Path(scenario)
    common = [Path(scenario).name, "--binary=./chainload", "--hosts=hosts", *flags]
    name = f"--name=run-{time.time():.0f}"

    def on(host: str, script: str, given: bytes = b"") -> bytes:
        return subprocess.run([*via, host, script], input=given, stdout=subprocess.PIPE, check=True).stdout

    def take_part(host: str) -> bool:
        try:
            folder = shlex.quote(on(host, "mktemp -d").decode().strip())
            try:
                on(host, f"tar -x -C {folder}", rig)
                for there, here in files.items():
                    on(host, f"cd {folder} && install /dev/stdin {shlex.quote(there)}", here.read_bytes())
                join = ["python3", "-B", RIG.name, "join", *common, name, f"--me={host}", "--results=results"]
                gathered = on(host, f"cd {folder} && {shlex.join(join)} >&2 && tar -c -C results .")
                subprocess.run(["tar", "-x", "-C", results], input=gathered, check=True)
            finally:
                on(host, f"rm -r {folder}")
        except subprocess.CalledProcessError as error:
            print(f"{host} failed with exit code {error.returncode}")
            return False
        return True

    results.mkdir(parents=True, exist_ok=True)
    rig = subprocess.check_output(["tar", "-c", "--exclude=__pycache__", "-C", RIG.parent, RIG.name])
    machines = hosts.read_text().split()
    with ThreadPoolExecutor(len(machines)) as pool:
        return all(list(pool.map(take_part, machines)))
