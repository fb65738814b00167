"""A reader that names files, tensors or ranges gets those, and an error for anything else."""

import ctypes
import errno
import json
import os
import random
import signal
import socket
import subprocess
import sys
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import numpy
import pytest
from conftest import Agent, Cluster, wait_until
from safetensors.numpy import save

import chainload
from chainload._contents import Contents
from chainload._ranges import Sparse, merged
from chainload.vllm.coverage import spans

CHUNK = 256 << 10
EXPERTS = {f"expert.{it}": numpy.random.default_rng(it).random((512, 512)) for it in range(4)}
OTHERS = {"scale": numpy.array(1.5), "empty": numpy.zeros((0, 3)), "twice": numpy.ones(2)}
FILES = {
    "config.json": b"{}",
    "a.safetensors": save(EXPERTS),
    "b.safetensors": save(OTHERS),
    "draft/c.safetensors": save({"twice": numpy.arange(2.0)}),
}


@pytest.fixture
def node(cluster):
    agent = cluster.add_agent()
    agent.ref = cluster.publish("m", FILES)
    agent.open = lambda **part: chainload.open(agent.ref, socket=agent.socket, **part)
    return agent


def test_the_folder_has_exactly_the_files_that_match(node):
    with node.open(only=["*.json", "draft"]) as part:
        assert part.names() == ["config.json", "draft/c.safetensors"]
        assert part.read("config.json", 1, 2) == b"}"
        assert [(name, it.tolist()) for name, it in part.tensors("np")] == [("twice", [0, 1])]
        with pytest.raises(chainload.NoSuchFile):
            part.wait_for("a.safetensors")
        for wrong in ("a.safetensors", 0, 8), ("config.json", 1, 3), ("config.json", -1, 1):
            with pytest.raises(chainload.NotLoaded):
                part.read(*wrong)


def test_an_early_part_waits_only_for_its_own_files(cluster, held):
    ref, agent = cluster.publish("m", FILES), cluster.add_agent(store=held.url)
    with chainload.open(ref, socket=agent.socket, only=["*.json", "b.*"], early=True) as part:
        assert not part.has_arrived("b.safetensors")
        held.release("b.safetensors")
        part.wait()
        assert (part.path / "b.safetensors").read_bytes() == FILES["b.safetensors"]


def test_tensors_and_their_rows_are_right_and_no_others_can_be_had(node):
    places = {it.name: it for it in chainload.list_tensors(node.ref, socket=node.socket)}
    rows = places["expert.3"].rows(100, 164)
    with node.open(tensors=["expert.1", "scale", "empty", rows]) as part:
        [listed] = json.loads(node.command("ls", "--json").stdout)
        assert listed["part_bytes"] <= EXPERTS["expert.1"].nbytes + 4 * CHUNK
        node.kill()
        found = dict(part.tensors("np"))
        expected = EXPERTS | OTHERS | {"expert.3": EXPERTS["expert.3"][100:164]}
        assert found.keys() == {"expert.1", "expert.3", "scale", "empty"} and part.names() == []
        assert all(numpy.array_equal(it, expected[name]) for name, it in found.items())
        assert numpy.array_equal(part.tensor(rows.rows(1, 2), "np"), EXPERTS["expert.3"][101:102])
        for other in "expert.0", places["expert.2"], places["expert.3"], places["expert.3"].rows(100, 165):
            with pytest.raises(chainload.NotLoaded):
                part.tensor(other, "np")
    node.start()
    node.open(only="*.json").close()
    node.command("evict", node.ref, check=True)
    assert numpy.array_equal(found["expert.1"], EXPERTS["expert.1"])


def test_a_header_that_the_manifest_lacks_is_loaded(node, monkeypatch):
    expected, ask = chainload.list_tensors(node.ref, socket=node.socket), Contents._ask
    monkeypatch.setattr(Contents, "_ask", lambda *args, **request: ask(*args, **request) | {"header": None})
    assert chainload.list_tensors(node.ref, socket=node.socket) == expected and len(expected) == 8


def test_what_names_nothing_is_refused_and_loads_nothing(node):
    for error, part in [
        (chainload.NoSuchFile, {"only": ["*.json", "*.gguf"]}),
        (chainload.NoSuchFile, {"tensors": ["expert.4"]}),
        (chainload.NoSuchFile, {"ranges": {"absent": [(0, 1)]}}),
        (chainload.BadRequest, {"only": []}),
        (chainload.BadRequest, {"tensors": []}),
        (chainload.BadRequest, {"tensors": ["twice"]}),
        (chainload.BadRequest, {"ranges": {"config.json": [(0, 3)]}}),
        (chainload.BadRequest, {"ranges": {"config.json": [(2, 1)]}}),
        (chainload.BadRequest, {"ranges": {"a.safetensors": [(2 * it, 2 * it + 1) for it in range(10**5)]}}),
    ]:
        with pytest.raises(error):
            node.open(**part)
    assert json.loads(node.command("ls", "--json").stdout) == []


@pytest.mark.parametrize("seed", range(10))
def test_just_the_bytes_that_were_asked_for_can_be_read(tmp_path, seed):
    draw = random.Random(seed)
    (tmp_path / "f").write_bytes(content := draw.randbytes(40_000))
    asked = [(it, it + 1000 * draw.randrange(6)) for it in draw.choices(range(0, 36_000, 1000), k=6)]
    with open(tmp_path / "f", "rb") as file:
        sparse = Sparse(file.fileno(), "f", merged(asked))
    had = {byte for it in asked for byte in range(*it)}
    edges = sorted({edge + step for it in asked for edge in it for step in (-1, 0, 1)})
    for start, end in ((start, end) for start in edges for end in edges if start < end):
        if all(map(had.__contains__, range(start, end))):
            assert sparse.read(start, end) == content[start:end]
        else:
            pytest.raises(chainload.NotLoaded, sparse.read, start, end)


def test_native_code_that_strays_into_a_hole_gets_no_zeros(node):
    program = f"""
import chainload, ctypes, resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
tensor = chainload.open({node.ref!r}, tensors=["expert.0"]).tensor("expert.0", "np")
print(tensor[0, 0], flush=True)
print(ctypes.string_at(tensor.ctypes.data + 2 * tensor.nbytes, 8))
"""
    variables = os.environ | {"CHAINLOAD_SOCKET": str(node.socket)}
    result = subprocess.run([sys.executable, "-c", program], env=variables, stdout=subprocess.PIPE, text=True)
    assert (result.returncode, float(result.stdout)) == (-signal.SIGSEGV, EXPERTS["expert.0"][0, 0])


@pytest.mark.parametrize("gap", [0, 6, 50])
def test_a_views_spans_hold_all_its_bytes_and_no_wider_gap(gap):
    draw, whole = random.Random(gap), numpy.arange(4 * 5 * 6, dtype="int16").reshape(4, 5, 6)
    for _ in range(300):
        cuts = (slice(draw.randrange(it), draw.randint(0, 2 * it), draw.randint(1, 2)) for it in whole.shape)
        view = whole[(*cuts,)].transpose(draw.sample(range(3), 3))
        offset, strides = (view.ctypes.data - whole.ctypes.data) // 2, [it // 2 for it in view.strides]
        exact = [(2 * it, 2 * it + 2) for it in view.flatten().tolist()]
        assert merged(spans(offset, view.shape, strides, 2, gap), gap) == merged(exact, gap)


def test_split_starts_its_command_on_the_settings_alone_and_needs_a_digest(node):
    assert node.command("run", node.ref, "--split", "--", "ls", "{}").stdout == "config.json\n"
    for words in ["m:prod"], [node.ref, "--only=*.json"]:
        assert node.command("run", *words, "--split", "--", "true").returncode == 2


def test_a_wider_part_fits_beside_its_readers_own_or_is_too_large(cluster):
    ref = cluster.publish("m", {f"{it}.json": b"{}" for it in range(40)} | {"w.bin": bytes(1 << 20)})
    opening = partial(chainload.open, ref, socket=cluster.add_agent(ram_size=1_550_000).socket, only="*.json")
    with opening(), pytest.raises(chainload.Error) as refusal:
        opening(ranges={"w.bin": [(0, 1 << 20)]}, wait_for_room=False)
    assert refusal.type is chainload.TooLarge, "it would queue"


@pytest.mark.parametrize(
    "wrong",
    [{"op": "open"}, {"op": "open", "file": "b.safetensors"}, {"file": "b.safetensors"}]
    + [{"range": it} for it in ([9, 20], [10, CHUNK + 6], [4 * CHUNK, 5 * CHUNK], [20, 10])],
)
def test_a_client_of_the_socket_gets_its_ranges_and_no_hole(node, wrong):
    wait_until(node.socket.exists)
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(node.socket))
        replies = agent.makefile("rb")

        def ask(request):
            agent.sendall(json.dumps({"protocol": 1} | request).encode() + b"\n")
            return next(it for it in map(json.loads, replies) if it["event"] != "progress")

        part = {"ranges": {"a.safetensors": [[99, CHUNK + 5], [10, 99]]}}
        assert ask({"op": "load", "model": node.ref, "part": part})["event"] == "ready"
        read = {"op": "read", "file": "a.safetensors", "range": [10, CHUNK + 5]}
        assert ask(read)["event"] == "done"
        assert replies.read(CHUNK - 5) == FILES["a.safetensors"][10 : CHUNK + 5]
        assert ask(read | wrong)["kind"] == "bad_request"


def test_a_client_of_the_socket_is_given_a_whole_file_by_open(node):
    wait_until(node.socket.exists)
    with socket.socket(socket.AF_UNIX) as agent:
        agent.connect(str(node.socket))
        load = {
            "protocol": 1,
            "op": "load",
            "model": node.ref,
            "part": {"ranges": {"a.safetensors": [[0, len(FILES["a.safetensors"])]]}},
        }
        agent.sendall(json.dumps(load).encode() + b"\n")
        assert any(json.loads(line)["event"] == "ready" for line in agent.makefile("rb"))
        agent.sendall(b'{"protocol":1,"op":"open","file":"a.safetensors"}\n')
        [descriptor] = socket.recv_fds(agent, 4096, 1)[1]
        with open(descriptor, "rb") as file:
            is_right = file.read() == FILES["a.safetensors"]
            assert is_right


def test_a_place_is_good_only_for_its_own_version(cluster: Cluster, node: Agent) -> None:
    later = cluster.publish("later", FILES | {"a.safetensors": save(EXPERTS, {"loss": "2.41796875123"})})
    place = chainload.list_tensors(node.ref, socket=node.socket)[0].rows(0, 1)
    with pytest.raises(chainload.BadRequest, match="another version"):
        chainload.open(later, socket=node.socket, tensors=[place]).close()
    with chainload.open(later, socket=node.socket) as whole:
        pytest.raises(chainload.BadRequest, whole.tensor, place, "np")
    renamed = cluster.index(cluster.store / "m", name="renamed")
    with chainload.open(renamed, socket=node.socket, tensors=[place]) as part:
        assert numpy.array_equal(part.tensor(place, "np"), EXPERTS[place.name][:1])


def test_a_write_to_one_tensor_does_not_reach_the_next(node: Agent, monkeypatch: pytest.MonkeyPatch) -> None:
    # In place of PyTorch's tensor, which is as writable as the memory that it is given.
    monkeypatch.setattr("chainload._model.as_tensor", lambda place, memory, framework: memory.cast("d"))
    with node.open(tensors=["scale"]) as part:
        part.tensor("scale")[0] *= 2
        assert part.tensor("scale")[0] == 1.5, "it has the earlier write"


@pytest.mark.parametrize("unmaps_the_destination", [True, False], ids=["linux-5.10", "linux-5.4"])
def test_tensors_keep_their_bytes_where_the_kernel_cannot_map_a_file_twice(
    tmp_path: Path, unmaps_the_destination: bool
) -> None:
    # Too large for the allocator's heap, so that each copy gets a mapping of its own.
    program = f"""
import ctypes, errno, sys
from chainload import _ranges
size, real = 40 << 20, _ranges._call
def as_an_old_kernel(name, memory, *rest):
    if name != "mremap" or not rest[1] & 4:
        return real(name, memory, *rest)
    if rest[1] & 2 and {unmaps_the_destination}:
        ctypes.CDLL(None).munmap(ctypes.c_void_p(rest[2]), ctypes.c_size_t(rest[0]))
    raise OSError(errno.EINVAL, "")
_ranges._call = as_an_old_kernel
with open(sys.argv[1], "w+b") as file:
    file.write(b"".join(bytes([it]) * size for it in range(1, 4)))
    file.flush()
    sparse = _ranges.Sparse(file.fileno(), "w", [(0, 3 * size)])
tensors = [sparse.read(it * size + 64, (it + 1) * size, True) for it in [0, 1, 2] * 2]
print([set(it[::4096]) for it in tensors])
"""
    ended = subprocess.run([sys.executable, "-c", program, tmp_path / "w"], capture_output=True, text=True)
    assert (ended.returncode, ended.stdout) == (0, "[{1}, {2}, {3}, {1}, {2}, {3}]\n"), ended.stderr


def test_a_tensors_addresses_last_just_as_long_as_it_does(tmp_path: Path) -> None:
    def count_mappings() -> int:
        return Path("/proc/self/maps").read_text().count(str(tmp_path))

    (tmp_path / "w").write_bytes(bytes(range(256)) * 64)
    with (tmp_path / "w").open("rb") as file:
        tensor = Sparse(file.fileno(), "w", [(0, 1 << 14)]).read(4097, 4100, True)[1:]
    assert (bytes(tensor), count_mappings() <= 1) == (b"\2\3", True)
    del tensor
    assert count_mappings() == 0


def test_more_ranges_than_the_kernel_maps_are_refused(node: Agent, monkeypatch: pytest.MonkeyPatch) -> None:
    # The real limit is the whole machine's, and may be in the billions.
    monkeypatch.setattr("chainload._ranges._call", Mock(side_effect=[None, None, OSError(errno.ENOMEM, "")]))
    with pytest.raises(chainload.BadRequest, match="vm.max_map_count"):
        node.open(ranges={"a.safetensors": [(0, 1), (CHUNK, CHUNK + 1)]})
    wait_until(lambda: node.command("evict", node.ref).returncode == 0)


@pytest.mark.parametrize("part", [{}, {"tensors": ["expert.1"]}])
def test_a_write_past_a_views_read_only_flag_reaches_no_other_view(node: Agent, part: dict[str, Any]) -> None:
    [place] = (it for it in chainload.list_tensors(node.ref, socket=node.socket) if it.name == "expert.1")
    with node.open(**part) as model:
        written = model.tensor(place, "np")
        # As `torch.from_numpy(written).zero_()` does, with only a warning.
        ctypes.memset(written.ctypes.data, 0, written.nbytes)
        assert numpy.array_equal(model.tensor(place, "np"), EXPERTS[place.name]), "it has the earlier write"
        start, end = place.end - 9, place.end
        assert model._map(place.file, start, end, is_writable=True) == FILES[place.file][start:end]
        assert model.read(place.file, start, end) == FILES[place.file][start:end] and not written.any()


@pytest.mark.parametrize("part", [{}, {"ranges": {"a.safetensors": [(0, 1 << 20)]}}])
@pytest.mark.parametrize("is_writable", [False, True])
def test_any_number_of_views_leave_the_process_its_mappings(
    node: Agent, part: dict[str, Any], is_writable: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    def count_mappings() -> int:
        return Path("/proc/self/maps").read_text().count("\n")

    monkeypatch.setattr("chainload._ranges.MOST_APART", 100, raising=False)
    content, starts = FILES["a.safetensors"], [*range(0, 100_000, 100)] * 3
    with node.open(**part) as model:
        before, views = count_mappings(), []
        for start in starts:
            views.append(model._map("a.safetensors", start, start + 100, is_writable))
            assert views[-1] == content[start : start + 100]
            views[-1][:] = bytes(100)
        assert count_mappings() - before < 150, "each has a mapping"
        assert sum(isinstance(it.obj, bytearray) for it in views[:1000]) == 0, "a first pass is copied"
