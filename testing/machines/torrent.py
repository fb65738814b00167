"""A yardstick: one libtorrent peer. Usage: torrent.py FILE.torrent FOLDER ADDRESS PORT [PEER_ADDRESS...]

It is set up for a data centre: plain TCP, no limit on uploads, and peers named in advance.
It prints a line once it listens and another once it has everything, and then seeds until its input ends.
Given no peers it is the seed, and FOLDER holds the model already.
"""

import sys
import time
from pathlib import Path

import libtorrent as lt

SETTINGS = {
    **dict.fromkeys(["enable_dht", "enable_lsd", "enable_upnp", "enable_natpmp"], False),
    **dict.fromkeys(["enable_incoming_utp", "enable_outgoing_utp"], False),
    **dict.fromkeys(["in_enc_policy", "out_enc_policy"], int(lt.enc_policy.disabled)),
    "unchoke_slots_limit": -1,
    "min_reconnect_time": 1,
    "max_failcount": 1000,
    # Hundreds of these share one machine.
    "aio_threads": 1,
    "hashing_threads": 1,
}


def describe(folder, piece_bytes, torrent):
    # The first version of the format, since the second pads every file to a whole piece.
    creator = lt.create_torrent(lt.list_files(str(folder)), piece_bytes, lt.create_torrent.v1_only)
    lt.set_piece_hashes(creator, str(folder.parent))
    torrent.write_bytes(lt.bencode(creator.generate()))


def main(torrent, folder, address, port, *peers):
    session = lt.session({**SETTINGS, "listen_interfaces": f"{address}:{port}"})
    wish = lt.load_torrent_file(torrent)
    wish.save_path = str(Path(folder).parent)
    wish.flags = lt.torrent_flags.disable_pex | (0 if peers else lt.torrent_flags.seed_mode)
    download = session.add_torrent(wish)
    print("listening", flush=True)
    called = 0
    while not download.status().is_seeding:
        if time.monotonic() > called + 1:
            called = time.monotonic()
            for peer in peers:
                download.connect_peer((peer, int(port)))
        time.sleep(0.05)
    print("ready", flush=True)
    sys.stdin.read()


if __name__ == "__main__":
    main(*sys.argv[1:])
