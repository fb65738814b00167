"""All ranks of an endpoint have one version, however they are arranged, mounted or started."""

from contextlib import ExitStack, contextmanager

import pytest
from cases import small, trained, without
from server import RELEASES, Server, reserve_port
from traffic import FOLLOW, NAMED, tag, write

pytestmark = pytest.mark.timeout(1800)


@pytest.fixture
def refs(cluster):
    return [cluster.index(write(cluster, seed, trained(small("llama"), seed))) for seed in range(2)]


@contextmanager
def data_parallel(agent, refs, variables):
    with ExitStack() as stack:
        flags = [
            "--data-parallel-size=2",
            "--data-parallel-size-local=1",
            "--data-parallel-address=127.0.0.1",
        ]
        flags.append(f"--data-parallel-rpc-port={reserve_port(stack)}")
        roles = [], ["--data-parallel-start-rank=1", "--headless"]
        yield [
            stack.enter_context(Server(agent, ref, flags=flags + role, variables=own))
            for ref, role, own in zip(refs, roles, variables, strict=True)
        ][0]


@pytest.mark.parametrize("release", RELEASES)
def test_data_parallel_ranks_serve_one_version_and_never_two(cluster, refs, release):
    agent, variables = cluster.add_agent(), [RELEASES[release]] * 2
    with data_parallel(agent, refs, variables) as head:
        assert "replica have different versions" in head.await_failure()
    with data_parallel(agent, refs[:1] * 2, variables) as head:
        assert head.log_probabilities()


def test_a_rank_that_cannot_name_its_version_is_refused(cluster, refs):
    with data_parallel(cluster.add_agent(), refs, [{}, {"VLLM_PLUGINS": ""}]) as head:
        assert "rank 1 lacks the plug-in" in head.await_failure()


def test_a_rank_that_follows_a_tag_alone_is_compared_too(cluster, refs):
    agent = cluster.add_agent()
    tag(cluster, refs[1])
    with ExitStack() as stack:
        flags = [*NAMED, "--tensor-parallel-size=2", "--nnodes=2", f"--master-port={reserve_port(stack)}"]
        head = stack.enter_context(Server(agent, refs[0], flags=flags))
        flags += ["--node-rank=1", "--headless"]
        other = stack.enter_context(Server(agent, "m:prod", FOLLOW, flags=flags))
        assert "have different versions" in head.await_failure() + other.log()


def test_a_missing_tensor_is_refused_behind_a_mount(cluster, gates, tmp_path):
    ref = cluster.publish("m", without(small("llama"), "model.layers.1.self_attn.k_proj.weight"))
    script = 'mount --bind "$3" "$0" && shift 3 && exec vllm serve "$0" "$@"'
    with Server(cluster.add_agent(), ref, wrapper=["unshare", "-m", "sh", "-c", script, tmp_path]) as server:
        assert "qkv_proj.weight without values" in server.await_failure()
