"""New models: random bytes, or safetensors of BF16 numbers that are distributed as trained weights are."""

import json
import random
import struct
import subprocess
from statistics import NormalDist

import reader

BLOCK = 1 << 20


def publish(name, model, chunk_kib, store, binary):
    """Returns the version, and a checksum that owes nothing to Chainload's own."""
    folder = store / name
    folder.mkdir()
    config = json.dumps({"model_type": "stand-in", "name": name}).encode()
    (folder / "config.json").write_bytes(config)
    shares = [random.uniform(0.95, 1.05) for _ in range(model.files)]
    unit = (model.size - len(config)) / sum(shares)
    suffix, blocks = {"random": ("bin", noise), "bf16": ("safetensors", tensor)}[model.weights]
    for number, share in enumerate(shares):
        with open(folder / f"model-{number:05}.{suffix}", "wb") as file:
            file.writelines(blocks(number, int(share * unit)))
    command = [binary, "publish", name, f"--store={store}", f"--name={name}", f"--chunk-size={chunk_kib}KiB"]
    published = subprocess.run(command, text=True, capture_output=True, check=False)
    if published.returncode:
        raise RuntimeError(published.stderr)
    size = sum(path.stat().st_size for path in folder.iterdir())
    return {"ref": published.stdout.split()[-1], "bytes": size, "sha256": reader.checksum(folder)}


def noise(_number, size):
    for start in range(0, size, BLOCK):
        yield random.randbytes(min(BLOCK, size - start))


def tensor(number, size):
    header_bytes = 120
    count = (size - 8 - header_bytes) // 2
    entry = {"dtype": "BF16", "shape": [count], "data_offsets": [0, 2 * count]}
    header = json.dumps({f"layers.{number}.weight": entry}, separators=(",", ":")).ljust(header_bytes)
    yield struct.pack("<Q", len(header)) + header.encode()
    spread = 0.02 * 2 ** random.uniform(-1, 1)
    for start in range(0, count, BLOCK):
        yield normal_bf16(min(BLOCK, count - start), spread)


MAGNITUDES = [NormalDist().inv_cdf(0.5 + (step + 0.5) / 512) for step in range(256)]


def normal_bf16(count, spread):
    """About 10.5 bits of entropy in each 16. It uses no library, so that bare machines can run it.

    One random byte picks a quantile, which gives the exponent and the mantissa's top two bits.
    Another gives the sign and the rest.
    """
    floats = [struct.pack("<f", magnitude * spread) for magnitude in MAGNITUDES]
    quantiles, rest, numbers = random.randbytes(count), random.randbytes(count), bytearray(2 * count)
    for byte, random_bits in enumerate((0x1F, 0x80)):
        fixed = quantiles.translate(bytes(it[2 + byte] & ~random_bits for it in floats))
        free = rest.translate(bytes(value & random_bits for value in range(256)))
        numbers[byte::2] = (int.from_bytes(fixed) | int.from_bytes(free)).to_bytes(count)
    return numbers
