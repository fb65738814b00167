"""The yardstick: one node of a plain TCP ring, which shows what the links can give.

Each node starts an equal share of the bytes, and every block goes all the way round, so each link carries one
copy. It reads no storage, checks nothing and survives nothing. It prints a line once it is connected, and
another once it has everything.
"""

import queue
import socket
import sys
import threading
import time

BLOCK = 64 << 10


def connect(address, port):
    while True:
        try:
            return socket.create_connection((address, port))
        except OSError:
            time.sleep(0.02)


def main(listen, port, successor, successor_port, nodes, size):
    server = socket.create_server((listen, int(port)))
    onward, inward = connect(successor, int(successor_port)), server.accept()[0].makefile("rb")
    print("connected", flush=True)
    nodes, unsent = int(nodes), queue.SimpleQueue()
    share = int(size) // nodes
    rounds = -(-share // BLOCK)
    length = share // rounds

    def send():
        for _ in range(rounds * nodes):
            onward.sendall(unsent.get())

    # A block begins with the number of links that it has yet to cross.
    for _ in range(rounds):
        unsent.put(nodes.to_bytes(2) + bytes(length))
    sender = threading.Thread(target=send)
    sender.start()
    for _ in range(rounds * nodes):
        if len(block := inward.read(2 + length)) < 2 + length:
            raise ConnectionError("the ring is broken")
        if links := int.from_bytes(block[:2]) - 1:
            unsent.put(links.to_bytes(2) + block[2:])
    print("ready", flush=True)
    sender.join()


main(*sys.argv[1:])
