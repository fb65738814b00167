import shutil
from pathlib import Path

import numpy
import safetensors.numpy

import chainload


def test_safetensors_maps_a_checkpoint_that_came_from_a_peer(cluster):
    random = numpy.random.default_rng(1)
    tensors = {"weight": random.random((700, 701), numpy.float32), "bias": random.random(3)}
    ref = cluster.publish("m", {"model.safetensors": safetensors.numpy.save(tensors)})
    holder, reader = cluster.add_agent(), cluster.add_agent()
    chainload.open(ref, socket=holder.socket).close()
    shutil.rmtree(cluster.store / "m")

    with chainload.open(ref, socket=reader.socket) as model:
        path = model.path / "model.safetensors"
        with safetensors.safe_open(path, "numpy") as checkpoint:
            assert path.resolve().is_relative_to(reader.dir / "ram")
            assert str(path.resolve()) in Path("/proc/self/maps").read_text()
            assert sorted(checkpoint.keys()) == sorted(tensors)
            for name, expected in tensors.items():
                assert numpy.array_equal(checkpoint.get_tensor(name), expected)
