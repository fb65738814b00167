"""`chainload run --split`: each worker asks its node's agent for just the bytes that it reads.

The folder has no weights, so a vLLM without this hook fails to start. A worker first rehearses its load
(`rehearsal.py`). It is then given every tensor, as in a plain start, but in memory of which only those bytes
are mapped. So if it read any other, it would crash, and never get zeros.
"""

import functools
import json
import logging
import mmap
import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest.mock import patch

from .._client import contents_of, open
from .._contents import Contents
from .._errors import Error, WeightsLost
from .._model import Model
from .._progress import Progress
from .._ranges import Range, merged, unreadable
from .._tensors import TensorPlace, as_tensor
from .checkpoint import INDEX
from .hooks import replace_everywhere

log = logging.getLogger("vllm.chainload")

VARIABLE = "_CHAINLOAD_SPLIT"
BETWEEN_REPORTS_SECONDS = 10
# The agent takes up to a second to notice a write, and can tell only a reader that still has its lease.
LINGER_SECONDS = 5
# Other libraries look for these in the folder, and take another file if one is not there.
SETTINGS = re.compile(r"(tokenizer|vocab|merges)[^/]*|[^/]*\.(json|jinja|model|tiktoken)")


def load_only_what_is_read() -> None:
    """Unlike most hooks, it ends the process if it does not fit."""
    from vllm.model_executor.model_loader.default_loader import DefaultModelLoader
    from vllm.transformers_utils import config, repo_utils

    split = _Split(json.loads(os.environ[VARIABLE]))
    load, describe = DefaultModelLoader.load_weights, config._read_safetensors_metadata_in_dir
    find, list_files = repo_utils.try_get_local_file, repo_utils.list_repo_files

    def load_weights(loader: Any, model: Any, model_config: Any) -> None:
        load_plainly = functools.partial(load, loader, model, model_config)
        if split.is_at(model_config.model):
            split.load(loader, model, model_config, load_plainly)
        else:
            load_plainly()

    def headers(folder: Path) -> Any:
        """From these vLLM tells the weights' type, and which layers are quantised or tied."""
        if not split.is_at(folder):
            return describe(folder)
        return {it.name: {"dtype": it.dtype, "shape": list(it.shape)} for it in split.tensors}

    def find_or_fetch(model: str | Path, file_name: str, *args: Any, **kwargs: Any) -> Any:
        """vLLM goes on without weights that it misses beside the shards, such as an embedder's last layer."""
        found = find(model, file_name, *args, **kwargs)
        return split.side_file(file_name) if found is None and split.is_at(model) else found

    def list_all(repo_id: str, **kwargs: Any) -> Any:
        """vLLM chooses a tokenizer and settings by the names of the weights' files."""
        return split.names() if split.is_at(repo_id) else list_files(repo_id, **kwargs)

    replace_everywhere(list_files, list_all)
    DefaultModelLoader.load_weights, config._read_safetensors_metadata_in_dir = load_weights, headers
    repo_utils.try_get_local_file = find_or_fetch


class _Split:
    def __init__(self, settings: dict[str, Any]) -> None:
        self._ref, self._folder, self._socket = (settings["first"][it] for it in ("model", "path", "socket"))
        self._options = {it: settings[it] for it in ("tier", "wait_for_room", "timeout")}
        # These stay leased for as long as we run.
        self._held_files: list[str] = settings["first"].get("part", {}).get("only", [])
        self._held_versions: list[str] = settings["others"]

    def is_at(self, path: str | Path) -> bool:
        return bool(os.path.realpath(path) == os.path.realpath(self._folder))

    @functools.cached_property
    def tensors(self) -> list[TensorPlace]:
        return self._contents.tensors(
            it for it in self._contents.sizes if re.fullmatch(r"[^./][^/]*\.safetensors", it)
        )

    def names(self) -> list[str]:
        return list(self._contents.sizes)

    def side_file(self, name: str) -> Path | None:
        """Loads a file that the folder leaves out, if the version has it."""
        try:
            if (name := os.path.normpath(name)) not in self._contents.sizes:
                return None
            self._held_files.append(name)
            return self._fetch({}).path / name
        except Exception as cause:
            raise WeightsLost(f"cannot load {name}: {cause}") from cause

    def load(self, loader: Any, model: Any, model_config: Any, load_plainly: Callable[[], None]) -> None:
        from .rehearsal import Rehearsal

        sizes, began = self._contents.sizes, time.monotonic()
        # A gap that holds no whole chunk is fetched anyway.
        gap = self._contents.chunk_bytes - 1
        try:
            for name in filter(SETTINGS.fullmatch, sizes):
                if not Path(self._folder, name).exists():
                    raise Error(f"{name} counts as weights, by its size or ending, and so would look absent")
            rehearsal = Rehearsal(sizes, gap)
            with self._giving(loader, rehearsal.stand_in), rehearsal.of(model):
                model.load_weights(loader.get_all_weights(model_config, model))
        except Error as cause:
            raise Error(f"this model cannot be loaded with --split: {cause}") from cause
        ranges = {file: merged(_in_pages(it, sizes[file]), gap) for file, it in rehearsal.reads.items()}
        needed = sum(end - start for it in ranges.values() for start, end in it)
        seconds = time.monotonic() - began
        log.info(
            "Chainload: this rank reads %d of %d bytes, as found in %.1f s",
            needed,
            sum(sizes.values()),
            seconds,
        )

        part = self._fetch(ranges)
        loader.counter_before_loading_weights = time.perf_counter()  # For vLLM's log.
        files = {
            name: part._sparse[name].addresses if ranges.get(name) else unreadable(it)
            for name, it in sizes.items()
        }
        with self._giving(loader, lambda it: as_tensor(it, files[it.file][it.start : it.end], "pt")):
            load_plainly()
        # vLLM has its own copy, and another rank of this node may be waiting for the room.
        ending = threading.Timer(LINGER_SECONDS, part.close)
        ending.daemon = True
        ending.start()

    @functools.cached_property
    def _contents(self) -> Contents:
        return contents_of(self._ref, self._socket, lambda: self._options["timeout"])

    def _fetch(self, ranges: dict[str, list[Range]]) -> Model:
        """It asks for all that we hold too, or else it might queue for room that only our exit would free."""
        due = time.monotonic() + BETWEEN_REPORTS_SECONDS

        def report(progress: Progress) -> None:
            nonlocal due
            if time.monotonic() >= due:
                due = time.monotonic() + BETWEEN_REPORTS_SECONDS
                log.info("Chainload: this rank's weights: %s", progress)

        return open(
            self._ref,
            socket=self._socket,
            only=self._held_files,
            ranges=ranges,
            on_progress=report,
            _beside=self._held_versions,
            **self._options,
        )

    def _giving(self, loader: Any, make: Callable[[TensorPlace], Any]) -> Any:
        """A context in which `loader` takes our tensors from `make`."""
        read_plainly = loader._get_weights_iterator

        def read(source: Any) -> Any:
            if not self.is_at(source.model_or_path):
                return read_plainly(source)
            if source.subfolder or source.allow_patterns_overrides:
                raise Error("it chooses its own files")
            return (
                (source.prefix + it.name, make(it))
                for it in self._as_vllm_reads(loader.load_config.load_format)
            )

        return patch.object(loader, "_get_weights_iterator", read)

    def _as_vllm_reads(self, load_format: str) -> list[TensorPlace]:
        """In its order too, since the last copy of a tensor wins."""
        from vllm.model_executor.model_loader.weight_utils import _natural_sort_key

        shards = {it.file for it in self.tensors}
        if load_format not in ("auto", "hf", "safetensors") or not shards:
            raise Error("that takes safetensors files, and vLLM's default loader")
        if load_format == "auto" and any(it.startswith("consolidated") for it in shards):
            raise Error("it is in Mistral's layout; if it has the usual one too, give vLLM --load-format hf")
        if (index := Path(self._folder, INDEX)).exists():
            named = set(json.loads(index.read_bytes())["weight_map"].values())
            if named - shards:
                raise Error(f"its index names {min(named - shards)}, which is not among its shards")
            shards = named
        order = {shard: place for place, shard in enumerate(sorted(shards, key=_natural_sort_key))}
        return sorted(
            (it for it in self.tensors if it.file in order), key=lambda it: (order[it.file], it.name)
        )


def _in_pages(ranges: list[Range], size: int) -> Iterator[Range]:
    """A mapping shows whole pages, and all that it shows must be verified."""
    return ((start - start % mmap.PAGESIZE, min(end + -end % mmap.PAGESIZE, size)) for start, end in ranges)
