"""Times Gloo, NIXL and Mooncake over TCP on the hop of hop.py: loopback, CUBIC and shared cores. Needs root.

Each is tried with several numbers of pairs of processes, which split the bytes. They neither encrypt nor
verify, and their time leaves out connecting, and mapping the pages that they write. Install them with:

    apt-get install libibverbs1 libnuma1 libcurl4
    pip install numpy torch==2.13.0
    pip install --no-deps nixl-cu12==1.6.0 mooncake-transfer-engine-non-cuda==0.3.15
"""

import argparse
import multiprocessing
import os
import subprocess
import sys
import time
import zlib
from collections.abc import Callable
from multiprocessing.connection import Connection
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier

import numpy

HOST = "127.0.0.1"
SLICE_BYTES = 4 << 20
SLICES_AT_ONCE = 8
PATIENCE_SECONDS = 180
SETTINGS = {
    "GLOO_SOCKET_IFNAME": "lo",
    "TORCH_CPP_LOG_LEVEL": "ERROR",
    "OMP_NUM_THREADS": "1",
    "UCX_TLS": "tcp",
    "UCX_NET_DEVICES": "lo",
    "UCX_TCP_TX_SEG_SIZE": "1M",
    "UCX_TCP_RX_SEG_SIZE": "1M",
    "NIXL_LOG_LEVEL": "ERROR",
    "MC_FORCE_TCP": "1",
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_TCP_SLICE_SIZE": str(SLICE_BYTES),
    "GLOG_minloglevel": "3",
}

# Both ends call it, with the number of bytes to move.
Move = Callable[[int], object]


def gloo(is_holder: bool, data: numpy.ndarray, other: Connection, pair: int) -> Move:
    import torch.distributed

    address = f"tcp://{HOST}:{20000 + pair}"
    torch.distributed.init_process_group("gloo", address, rank=int(not is_holder), world_size=2)
    return lambda size: torch.distributed.broadcast(torch.from_numpy(data[:size]), src=0)


def nixl(is_holder: bool, data: numpy.ndarray, other: Connection, pair: int) -> Move:
    from nixl_cu12._api import nixl_agent, nixl_agent_config

    agent = nixl_agent(f"{pair}-{is_holder}", nixl_agent_config(enable_prog_thread=is_holder))
    agent.register_memory([(data.ctypes.data, data.size, 0, "")], "DRAM")
    other.send((agent.get_agent_metadata(), data.ctypes.data))
    description, start = other.recv()
    holder = agent.add_remote_agent(description)

    def move(size: int) -> None:
        ends = [agent.get_xfer_descs([(at, size, 0)], "DRAM") for at in (data.ctypes.data, start)]
        state = agent.transfer(transfer := agent.initialize_xfer("READ", *ends, holder))
        while state == "PROC":
            state = agent.check_xfer_state(transfer)

    return lambda size: is_holder or move(size)


def mooncake(is_holder: bool, data: numpy.ndarray, other: Connection, pair: int) -> Move:
    from mooncake.engine import TransferEngine

    engine = TransferEngine()
    engine.initialize(HOST, "P2PHANDSHAKE", "tcp", "")
    engine.register_memory(data.ctypes.data, data.size)
    other.send((f"{HOST}:{engine.get_rpc_port()}", data.ctypes.data))
    holder, start = other.recv()

    def move(size: int) -> None:
        for first in range(0, size, SLICE_BYTES * SLICES_AT_ONCE):
            offsets = range(first, size, SLICE_BYTES)[:SLICES_AT_ONCE]
            ends = [[base + at for at in offsets] for base in (data.ctypes.data, start)]
            engine.batch_transfer_sync_read(holder, *ends, [min(SLICE_BYTES, size - at) for at in offsets])

    return lambda size: is_holder or move(size)


PEERS = {peer.__name__: peer for peer in (gloo, nixl, mooncake)}


def play(
    peer: str, is_holder: bool, pair: int, size: int, other: Connection, all_ends: Barrier, results: Queue
) -> None:
    words = numpy.random.default_rng().bit_generator.random_raw(size // 8)
    move = PEERS[peer](is_holder, data := words.view(numpy.uint8), other, pair)
    move(SLICE_BYTES)
    all_ends.wait(PATIENCE_SECONDS)
    began, spent = time.monotonic(), time.process_time()
    move(data.size)
    all_ends.wait(PATIENCE_SECONDS)
    took, spent = time.monotonic() - began, time.process_time() - spent
    other.send(checksum := zlib.crc32(data))
    results.put((took, spent, other.recv() == checksum))
    time.sleep(PATIENCE_SECONDS)


def sent_bytes() -> int:
    with open("/proc/self/net/dev") as devices:
        return next(int(line.split(":")[1].split()[0]) for line in devices if line.strip().startswith("lo:"))


def measure(peer: str, pairs: int, size: int) -> tuple[float, float]:
    """GB/s, and CPU-seconds for each GB."""
    all_ends, results, sent = multiprocessing.Barrier(2 * pairs), multiprocessing.Queue(), sent_bytes()
    ends = [
        multiprocessing.Process(
            target=play, args=[peer, is_holder, pair, size // pairs, other, all_ends, results]
        )
        for pair in range(pairs)
        for is_holder, other in zip([True, False], multiprocessing.Pipe(), strict=True)
    ]
    for end in ends:
        end.start()
    try:
        took, spent, are_right = zip(*(results.get(timeout=PATIENCE_SECONDS) for _ in ends), strict=True)
    finally:
        for end in ends:
            end.kill()
            end.join()
    if not all(are_right) or sent_bytes() - sent < size:
        raise RuntimeError(f"{peer} moved wrong bytes, or did not use TCP")
    return size / 1e9 / max(took), sum(spent) / size * 1e9


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--peers", nargs="+", choices=PEERS, default=PEERS)
    parser.add_argument("--cores", nargs="+", type=int, default=[8, 16])
    parser.add_argument("--mb", type=int, default=16000)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.inside:
        again = [sys.executable, *sys.argv, "--inside"]
        sys.exit(subprocess.call(["unshare", "--net", *again], env=SETTINGS | os.environ))
    for change in ["link set lo up", f"route replace local {HOST} dev lo table local congctl lock cubic"]:
        subprocess.run(["ip", *change.split()], check=True)
    all_cores = sorted(os.sched_getaffinity(0))
    for cores in args.cores:
        os.sched_setaffinity(0, all_cores[:cores])
        for peer in args.peers:
            tries = [(*measure(peer, pairs, args.mb * 10**6), pairs) for pairs in (cores // 2, cores)]
            speed, cost, pairs = max(tries)
            print(f"{speed:5.1f} GB/s, {cost:.2f} CPU-s/GB: {peer}, cores={cores}, pairs={pairs}", flush=True)


if __name__ == "__main__":
    main()
