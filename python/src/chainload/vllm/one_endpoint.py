"""Ends the start of a server whose data-parallel engines were given different versions.

The engines of a dense model share no group, so `one_version.py` compares only the ranks within each. But all
greet one front end. Each adds its version to that greeting, and the front end compares it with its own.
"""

import functools
from typing import Any

from .hooks import replace_everywhere
from .one_version import refuse_a_mix, version_of

KEY = "chainload_version"


def compare_engines() -> None:
    from msgspec import msgpack
    from vllm.v1.engine import core, utils

    launch, wait, own = utils.launch_core_engines, utils.wait_for_engine_startup, ""

    def note_and_launch(vllm_config: Any, *args: Any, **kwargs: Any) -> Any:
        nonlocal own
        own = version_of(vllm_config)
        return launch(vllm_config, *args, **kwargs)

    def wait_and_compare(handshake_socket: Any, *args: Any, **kwargs: Any) -> Any:
        def receive_and_compare() -> Any:
            engine, message = receive()
            if (said := msgpack.decode(message))["status"] == "HELLO":
                name = f"data-parallel rank {int.from_bytes(engine, 'little')}"
                versions[name] = said.get(KEY, "")
                refuse_a_mix(versions)
            return engine, message

        versions = {"the front end": own}
        receive, handshake_socket.recv_multipart = handshake_socket.recv_multipart, receive_and_compare
        return wait(handshake_socket, *args, **kwargs)

    _originals()
    replace_everywhere(launch, note_and_launch)
    replace_everywhere(wait, wait_and_compare)
    core.EngineCoreProc.run_engine_core = staticmethod(_run_engine)


def _run_engine(*args: Any, **kwargs: Any) -> Any:
    """The start of an engine's process, which greets its front end before it loads any plug-in."""
    from msgspec import msgpack
    from vllm.v1.engine.core import EngineCoreProc

    (run, greet), version = _originals(), version_of(kwargs["vllm_config"])

    def greet_with_version(socket: Any, *args: Any, **kwargs: Any) -> Any:
        send = socket.send
        socket.send = lambda message: send(msgpack.encode(msgpack.decode(message) | {KEY: version}))
        return greet(socket, *args, **kwargs)

    EngineCoreProc.startup_handshake = staticmethod(greet_with_version)
    return run(*args, **kwargs)


@functools.cache
def _originals() -> tuple[Any, Any]:
    """A process that was forked has our hooks already, and one that was spawned has not."""
    from vllm.v1.engine.core import EngineCoreProc

    return EngineCoreProc.run_engine_core, EngineCoreProc.startup_handshake
