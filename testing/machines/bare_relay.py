"""Times the least that a relay could do, as a yardstick for middle.py. Needs root.

It receives each chunk into fresh pages of a tmpfs file, and sends it on from there, with no cipher, hash or
control. One neighbour sends from memory without copying, and the other has the kernel drop what comes.
"""

import argparse
import functools
import mmap
import multiprocessing
import os
import shutil
import socket
import time
from collections.abc import Callable
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import TypeAlias

import hop
from middle import share_out

CHUNK_BYTES = 4 << 20
# When each began, when it ended, and its CPU-seconds.
Results: TypeAlias = "Queue[tuple[float, float, float]]"


def send(to: socket.socket, file: int, start: int, end: int) -> None:
    while start < end:
        start += os.sendfile(to.fileno(), file, start, end - start)


def replay(to: socket.socket, path: Path, size: int) -> None:
    send(to, os.open(path, os.O_RDONLY), 0, size)


def relay(source: socket.socket, to: socket.socket, path: Path, size: int) -> None:
    os.ftruncate(file := os.open(path, os.O_RDWR | os.O_CREAT), size)
    pages = memoryview(mmap.mmap(file, size))
    for start in range(0, size, CHUNK_BYTES):
        if source.recv_into(pages[start : start + CHUNK_BYTES], 0, socket.MSG_WAITALL) != CHUNK_BYTES:
            raise EOFError
        send(to, file, start, start + CHUNK_BYTES)


def discard(source: socket.socket, size: int) -> None:
    untouched = mmap.mmap(-1, CHUNK_BYTES)
    for _ in range(0, size, CHUNK_BYTES):
        if source.recv_into(untouched, 0, socket.MSG_WAITALL | socket.MSG_TRUNC) != CHUNK_BYTES:
            raise EOFError


def play(work: Callable[[], None], cores: list[int], ready: Barrier, results: Results) -> None:
    os.sched_setaffinity(0, cores)
    ready.wait()
    began, spent = time.monotonic(), time.process_time()
    work()
    results.put((began, time.monotonic(), time.process_time() - spent))


def link() -> tuple[socket.socket, socket.socket]:
    with socket.socket() as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        listener.bind(("127.0.0.1", 0))
        listener.listen()
        reading = socket.create_connection(listener.getsockname())
        return listener.accept()[0], reading


def measure(work: Path, cores: int, streams: int, size: int) -> tuple[float, float]:
    """GB/s, and the relay's CPU-seconds for each GB."""
    each = size // streams // CHUNK_BYTES * CHUNK_BYTES
    (tier := work / "tiers" / "relay").mkdir()
    others, own, _ = share_out(cores)
    ready = multiprocessing.Barrier(3 * streams)
    relays: Results = multiprocessing.Queue()
    neighbours: Results = multiprocessing.Queue()
    players, sources = [], [work / "store" / str(stream) for stream in range(streams)]
    noise = os.urandom(CHUNK_BYTES)
    for source in sources:
        with source.open("wb") as file:
            file.truncate(each)
            file.writelines([noise] * (each // CHUNK_BYTES))
        (first, second), (third, fourth) = link(), link()
        for task, where, results in (
            (functools.partial(replay, first, source, each), others, neighbours),
            (functools.partial(relay, second, third, tier / source.name, each), own, relays),
            (functools.partial(discard, fourth, each), others, neighbours),
        ):
            players.append(multiprocessing.Process(target=play, args=[task, where, ready, results]))
    with hop.warm_memory(work, size):
        for player in players:
            player.start()
        results_of_all = [queue.get(timeout=120) for queue in [relays] * streams + [neighbours] * 2 * streams]
    began, ended, spent = zip(*results_of_all, strict=True)
    for player, source in zip(players, sources * 3, strict=True):
        player.join()
        source.unlink(missing_ok=True)
    shutil.rmtree(tier)
    gigabytes = each * streams / 1e9
    return gigabytes / (max(ended) - min(began)), sum(spent[:streams]) / gigabytes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", nargs="+", type=int, default=[8], help="the relay's")
    parser.add_argument("--streams", type=int, help="[default: one for each core]")
    parser.add_argument("--mb", type=int, default=4000)
    args, work = hop.enter(parser)
    for cores in args.cores:
        rate, cost = measure(work, cores, args.streams or cores, args.mb * 10**6)
        print(f"{rate:5.1f} GB/s, {cost:.2f} CPU-s/GB: a bare relay, {cores} cores", flush=True)


if __name__ == "__main__":
    main()
