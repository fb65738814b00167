"""New models: random bytes, or safetensors of BF16 or FP8 numbers distributed as trained weights are."""

import json
import multiprocessing
import os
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
    # Each forked process seeds `random` anew.
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        pool.starmap(
            write, [(folder, model.weights, at, int(share * unit)) for at, share in enumerate(shares)]
        )
        pool.close()
        pool.join()
    command = [binary, "publish", name, f"--store={store}", f"--name={name}", f"--chunk-size={chunk_kib}KiB"]
    published = subprocess.run(command, text=True, capture_output=True, check=False)
    if published.returncode:
        raise RuntimeError(published.stderr)
    size = sum(path.stat().st_size for path in folder.iterdir())
    return {"ref": published.stdout.split()[-1], "bytes": size, "sha256": reader.checksum(folder)}


def write(folder, weights, number, size):
    suffix, blocks = (
        ("bin", noise(size)) if weights == "random" else ("safetensors", tensor(weights, number, size))
    )
    with open(folder / f"model-{number:05}.{suffix}", "wb") as file:
        file.writelines(blocks)


def noise(size):
    for start in range(0, size, BLOCK):
        yield random.randbytes(min(BLOCK, size - start))


def tensor(weights, number, size):
    # FP8 weights come scaled, so that their largest are near the format's 448.
    dtype, width, draw, spread = {
        "bf16": ("BF16", 2, normal_bf16, 0.02),
        "fp8": ("F8_E4M3", 1, normal_fp8, 48),
    }[weights]
    header_bytes = 120
    count = (size - 8 - header_bytes) // width
    entry = {"dtype": dtype, "shape": [count], "data_offsets": [0, width * count]}
    header = json.dumps({f"layers.{number}.weight": entry}, separators=(",", ":")).ljust(header_bytes)
    yield struct.pack("<Q", len(header)) + header.encode()
    spread *= 2 ** random.uniform(-1, 1)
    for start in range(0, count, BLOCK):
        yield draw(min(BLOCK, count - start), spread)


MAGNITUDES = [NormalDist().inv_cdf(0.5 + (step + 0.5) / 512) for step in range(256)]


def normal_bf16(count, spread):
    """About 10.5 bits of entropy in each 16. It uses no library, so that bare machines can run it.

    One random byte picks a quantile, which gives the exponent and the mantissa's top two bits.
    Another gives the sign and the rest.
    """
    floats = [struct.pack("<f", magnitude * spread) for magnitude in MAGNITUDES]
    quantiles, rest, numbers = random.randbytes(count), random.randbytes(count), bytearray(2 * count)
    for byte, random_bits in enumerate((0x1F, 0x80)):
        numbers[byte::2] = blend(quantiles, [it[2 + byte] for it in floats], rest, random_bits)
    return numbers


def normal_fp8(count, spread):
    """E4M3, with about 6.5 bits of entropy in each 8. The quantile gives the exponent and one bit more."""
    floats = [int.from_bytes(struct.pack(">f", magnitude * spread)) for magnitude in MAGNITUDES]
    rebiased = [(bits >> 20) - (127 - 7 << 3) for bits in floats]
    return blend(random.randbytes(count), rebiased, random.randbytes(count), 0x83)


def blend(quantiles, byte_of_quantile, noise, random_bits):
    fixed = quantiles.translate(bytes(byte & ~random_bits for byte in byte_of_quantile))
    free = noise.translate(bytes(value & random_bits for value in range(256)))
    return (int.from_bytes(fixed) | int.from_bytes(free)).to_bytes(len(quantiles))
