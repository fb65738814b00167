"""New models: random bytes, or safetensors of BF16 or FP8 numbers distributed as trained weights are."""

import json
import multiprocessing
import os
import random
import shutil
import struct
import subprocess
from pathlib import Path
from statistics import NormalDist

import reader

BLOCK = 1 << 20
HEADER_BYTES = 120
MOVED_IN_A_STEP = 0.02
# Of a split model's files, one in so many is needed by every part.
SHARED_EVERY = 10


def publish_all(models, chunk_kib, store, binary):
    """Returns each one's version, and for each part a checksum that owes nothing to Chainload's own."""
    fresh = {name: model for name, model in models.items() if not model.base}
    files = [file for name, model in fresh.items() for file in lay_out(store / name, model)]
    # Each forked process seeds `random` anew.
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0))) as pool:
        pool.starmap(write, files)
        facts = pool.starmap(publish, [(*it, chunk_kib, store, binary) for it in fresh.items()])
        pool.close()
        pool.join()
    made = dict(zip(fresh, facts, strict=True))
    for name, model in models.items():
        if model.base:
            train(store / model.base, store / name)
            made[name] = publish(name, model, chunk_kib, store, binary, f"--base={made[model.base]['ref']}")
    return made


def train(base: Path, folder: Path) -> None:
    """Copies BF16 weights, and moves some of them to a neighbouring value."""
    shutil.copytree(base, folder)
    for path in folder.glob("*.safetensors"):
        data = bytearray(path.read_bytes())
        low_bytes = range(8 + HEADER_BYTES, len(data), 2)
        for at in random.sample(low_bytes, int(len(low_bytes) * MOVED_IN_A_STEP)):
            data[at] = (data[at] + random.choice((-1, 1))) % 256
        path.write_bytes(data)


def lay_out(folder, model):
    folder.mkdir()
    config = json.dumps({"model_type": "stand-in", "name": folder.name}).encode()
    (folder / "config.json").write_bytes(config)
    shares = [random.uniform(0.95, 1.05) for _ in range(model.files)]
    unit = (model.size - len(config)) / sum(shares)
    for at, share in enumerate(shares):
        owner = "-shared" if at % SHARED_EVERY == 0 else f"-part{at * model.parts // model.files}"
        yield folder, model.weights, at, int(share * unit), owner * (model.parts > 1)


def part_size(model):
    """Roughly, before the files exist."""
    shared = model.size // SHARED_EVERY
    return shared + (model.size - shared) // model.parts


def publish(name, model, chunk_kib, store, binary, *flags):
    command = [binary, "publish", name, f"--store={store}", f"--chunk-size={chunk_kib}KiB"]
    # The checkpoints of one run share a name.
    command += [f"--name={model.base or name}", "--packs-guarded", *flags, *["--pack"] * model.pack]
    published = subprocess.run(command, text=True, capture_output=True, check=False)
    if published.returncode:
        raise RuntimeError(published.stderr)
    folder, shared = store / name, ["config.json", "*-shared.*"] * (model.parts > 1)

    def size(globs):
        return sum(path.stat().st_size for glob in globs for path in folder.glob(glob))

    def part(only):
        paths = [str(path) for glob in only for path in folder.glob(glob)]
        return {"only": only, "bytes": size(only or ["*"]), "sha256": reader.checksum(folder, paths=paths)}

    parts = [part(shared and [*shared, f"*-part{at}.*"]) for at in range(model.parts)]
    return {"ref": published.stdout.split()[-1], "shared_bytes": size(shared), "parts": parts}


def write(folder, weights, number, size, owner=""):
    suffix, blocks = (
        ("bin", noise(size)) if weights == "random" else ("safetensors", tensor(weights, number, size))
    )
    with open(folder / f"model-{number:05}{owner}.{suffix}", "wb") as file:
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
    count = (size - 8 - HEADER_BYTES) // width
    entry = {"dtype": dtype, "shape": [count], "data_offsets": [0, width * count]}
    header = json.dumps({f"layers.{number}.weight": entry}, separators=(",", ":")).ljust(HEADER_BYTES)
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
