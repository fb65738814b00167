"""The plug-in's hooks, in the oldest and newest vLLM that we name. `scripts/test-engines` runs this."""

import inspect
import json
import multiprocessing
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy
import pytest
from safetensors.numpy import save
from server import ENVIRONMENT, RELEASES

pytestmark = pytest.mark.timeout(900)

# With no dtype here, vLLM must find one in the shard's header.
SETTINGS = json.dumps({"architectures": ["LlamaForCausalLM"], "model_type": "llama"}).encode()


@pytest.mark.parametrize("release", RELEASES)
def test_versions_share_compiled_code_but_never_cached_weights(cluster, held, release):
    def start(value):
        files = {"config.json": SETTINGS, "model.safetensors": save({"w": numpy.full(8, value, "float16")})}
        command = [
            "run",
            cluster.publish(f"v{value}", files),
            "--early",
            "--",
            sys.executable,
            __file__,
            "{}",
        ]
        return agent.spawn(*command, env=environment, stderr=subprocess.STDOUT)

    def next_result(process):
        for line in process.stdout:
            print(line, end="")
            assert "Chainload does not know" not in line
            if line.startswith("RESULT "):
                return json.loads(line[7:])
        pytest.fail("vLLM has ended")

    environment = ENVIRONMENT | RELEASES[release]
    agent = cluster.add_agent(store=held.url)
    engines = [start(1), start(2)]

    first, second = map(next_result, engines)
    assert first == second and first["dtype"] == "torch.float16" and first["release"].startswith(release)
    held.release_all()
    first, second = map(next_result, engines)
    assert first["engine"] == first["daemon"] != second["engine"] == second["daemon"]


def weight_cache_key(config):
    try:
        from vllm.preload.protocol import WeightCacheKey
    except ImportError:
        from vllm.model_executor.model_loader.weight_cache.protocol import WeightCacheKey

    make = WeightCacheKey.from_model_config
    more = (
        {"cache_config": config.cache_config} if "cache_config" in inspect.signature(make).parameters else {}
    )
    return repr(make(config.model_config, 1, 0, **more))


def compile_cache_key(config):
    from vllm.compilation import caching

    if hasattr(caching, "compute_env_and_config_hashes"):
        return caching.compute_env_and_config_hashes(config)[:2]
    return caching.aot_compile_hash_factors(config)[:2]


if __name__ == "__main__":
    import vllm
    from vllm.config import DeviceConfig, VllmConfig

    def say(**result):
        print("\nRESULT", json.dumps(result), flush=True)

    model = vllm.EngineArgs(model=sys.argv[1], skip_tokenizer_init=True).create_model_config()
    config = VllmConfig(model_config=model, device_config=DeviceConfig(device="cpu"))
    say(release=vllm.__version__, dtype=str(config.model_config.dtype), compiled=compile_cache_key(config))
    # Like a daemon of `vllm preload`, this process is sent the config, and loads no plug-in.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as daemon:
        say(engine=weight_cache_key(config), daemon=daemon.submit(weight_cache_key, config).result())
