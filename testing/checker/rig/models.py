"""Makes and publishes versions from a seed, and records what each must contain (SHA-256, not the system's hash)."""

import dataclasses
import hashlib
import json
import subprocess
import threading

KIB, MIB = 1 << 10, 1 << 20
NAMES = ["w-1.safetensors", "w-2.safetensors", "deep/er/w 3%41#é+.bin", "w-4.bin", "deep/w-5.bin"]

# The high byte of a BF16 weight: either sign, and a few exponents, some of them rare.
EXPONENTS = bytes(0x3D - (9 - (byte >> 1).bit_length()) // 2 | byte << 7 & 0x80 for byte in range(256))


def is_filling(path):
    """In memory, a file has a number for a name until all of it is verified."""
    return path.split("/")[-2] == "filling"


def holds_weights(path):
    return path.endswith(tuple(NAMES)) or is_filling(path)


@dataclasses.dataclass
class Version:
    ref: str
    name: str
    folder: str
    chunk_bytes: int
    files: dict

    @property
    def size(self):
        return sum(map(len, self.files.values()))

    @property
    def distinct_bytes(self):
        return sum(map(len, set(self.chunks())))

    def chunks(self):
        step = self.chunk_bytes
        return [data[at : at + step] for data in self.files.values() for at in range(0, len(data), step)]


class Models:
    def __init__(self, binary, root, record, rng):
        self.binary, self.root, self.record, self.rng = binary, root, record, rng
        self.count = 0
        self.lock = threading.Lock()
        self.is_sole_writer = True  # Of checkpoints. Only then can a stray write be laid to `publish`.

    def fresh(self, name, scale=1):
        """About 6 MiB, with the awkward cases: empty, tiny, whole chunks exactly, and repeated chunks."""
        rng = self.rng
        files = {path: rng.randbytes(scale * rng.randint(1000 * KIB, 1200 * KIB)) for path in NAMES}
        files |= {"empty": b"", ".config.json": rng.randbytes(37), "twice.bin": rng.randbytes(128 * KIB) * 2}
        return self.publish(name, files, rng.choice([32, 64, 64, 128]) * KIB)

    def weights(self, name, scale=1):
        """As `fresh`, but in bytes that shrink when coded, and with a file that sorts after the weights."""
        rng = self.rng
        files = {path: self.bf16(scale * rng.randint(1000 * KIB, 1200 * KIB)) for path in NAMES}
        size = len(files[NAMES[0]])
        header = json.dumps({"w": {"dtype": "BF16", "shape": [size // 2], "data_offsets": [0, size]}}).encode()
        files[NAMES[0]] = len(header).to_bytes(8, "little") + header + files[NAMES[0]]
        files["mixed.bin"] = rng.randbytes(40001) + bytes(70000) + self.bf16(90000) + b"\xff" * 30000
        files |= {"empty": b"", ".config.json": rng.randbytes(37), "zoo/tokenizer.json": rng.randbytes(70 * KIB)}
        return self.publish(name, files, rng.choice([32, 64, 64, 128]) * KIB)

    def bf16(self, size):
        data = bytearray(self.rng.randbytes(size // 2 * 2))
        data[1::2] = data[1::2].translate(EXPONENTS)
        return bytes(data)

    def fine_tune(self, base):
        """Same names and sizes as its base, and most of the same chunks, some of them moved."""
        files = dict(base.files)
        rewritten, patched, shifted = self.rng.sample(NAMES, 3)
        files[rewritten] = self.rng.randbytes(len(files[rewritten]))
        files[patched] = files[patched][:300000] + self.rng.randbytes(9) + files[patched][300009:]
        files[shifted] = files[shifted][base.chunk_bytes :] + files[shifted][: base.chunk_bytes]
        return self.publish(base.name, files, base.chunk_bytes)

    def small(self, name: str, uploads: bool = False) -> Version:
        """About an adapter's share of a model."""
        files = {path: self.rng.randbytes(70 * KIB) for path in ("a.bin", "b.bin")}
        return self.publish(name, files, 32 * KIB, uploads)

    def write(self, name: str, files: dict[str, bytes], is_outside: bool = False) -> str:
        """Into a new folder, which is given relative to the store."""
        self.count += 1
        folder = "../outside/" * is_outside + f"{name}/v{self.count}"
        for path, data in files.items():
            target = self.root / folder / path
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(data)
        return folder

    def publish(self, name, files, chunk_bytes, uploads=False):
        with self.lock:
            return self.index(name, self.write(name, files, uploads), files, chunk_bytes, uploads)

    def folder_of(self, ref: str) -> str:
        return json.loads((self.root / ".chainload/versions" / ref).read_text())["folder"]

    def index(self, name, folder, files, chunk_bytes, uploads=False):
        before = self.listing()
        command = [
            self.binary,
            "publish",
            self.root / folder,
            "--store",
            self.root,
            "--name",
            name,
            *["--upload"] * uploads,
        ]
        done = subprocess.run([*command, "--chunk-size", str(chunk_bytes)], capture_output=True, text=True, check=True)
        ref = done.stdout.splitlines()[-1]
        folder = self.folder_of(ref) if uploads else folder
        self.record.add(
            "version",
            ref=ref,
            folder=folder,
            chunk_bytes=chunk_bytes,
            sizes={path: len(data) for path, data in files.items()},
            hashes={path: hashlib.sha256(data).hexdigest() for path, data in files.items()},
            touched=sorted({path for path, *_ in before ^ self.listing()}),
        )
        return Version(ref, name, folder, chunk_bytes, files)

    def listing(self):
        tops = [top for top in self.root.iterdir() if top.name != ".chainload" and self.is_sole_writer]
        stats = {path: path.stat() for top in tops for path in (top, *top.rglob("*")) if path.is_file()}
        return {(str(path.relative_to(self.root)), s.st_size, s.st_mtime_ns) for path, s in stats.items()}
