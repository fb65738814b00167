"""Answers the calls by which `huggingface_hub` finds a model, if they lead to a commit that we hold.

Any other call goes to the client as it was made, and so does one that we fail to answer. Ours leave no mark
in the user's cache, where a branch must never come to name a commit whose files are only in our copy.
"""

from __future__ import annotations

import functools
import glob
import inspect
import os
import re
import sys
from contextlib import suppress
from importlib import import_module
from types import ModuleType
from typing import TYPE_CHECKING, Any

from .copies import Copy, copies_of, files_in

if TYPE_CHECKING:
    from collections.abc import Callable

OLDEST_KNOWN, FIRST_UNKNOWN = (0, 26), (3, 0)
# With any of these, a call wants something other than the path of a model's file in the cache.
OTHER_WISHES = ("local_dir", "force_download", "force_filename", "dry_run")
# A decorator of the client's still takes these.
RETIRED = ("use_auth_token", "resume_download", "local_dir_use_symlinks", "proxies", "force_filename")
COMMIT = re.compile("[0-9a-f]{40}")


class NotOurs(Exception):
    """The client is to answer."""


class Call:
    def __init__(self, original: Any, args: Any, kwargs: dict[str, Any]) -> None:
        signature = inspect.signature(original)
        token = {"token": kwargs["use_auth_token"]} if kwargs.get("use_auth_token") is not None else {}
        kwargs = {
            name: it for name, it in kwargs.items() if name in signature.parameters or name not in RETIRED
        }
        kwargs.update(token)
        self.given: dict[str, Any] = signature.bind(*args, **kwargs).arguments
        self.original, self.repo, get = original, self.given["repo_id"], self.given.get
        self.branch = str(get("revision") or "main")
        self.pinned: str | None = getattr(get("revision"), "resolved", None)
        self.pinned = self.pinned or (self.branch if COMMIT.fullmatch(self.branch) else None)
        cache = real(import_module("huggingface_hub.constants").HF_HUB_CACHE)
        is_usual = get("repo_type") in (None, "model") and real(get("cache_dir") or cache) == cache
        self.copies = copies_of(self.repo, cache) if is_usual and not any(map(get, OTHER_WISHES)) else []
        if not self.copies:
            raise NotOurs
        self.heard: str | None = None

    def ask(self, question: Callable[[], Any]) -> Any:
        """Learns where the branch is. Returns the hub's answer, its error about one file, or None."""
        if self.given.get("local_files_only"):
            return None
        try:
            answer = question()
            commit = getattr(answer, "commit_hash", None) or answer.sha
        except Exception as error:
            headers = getattr(getattr(error, "response", None), "headers", {})
            answer, commit = error, headers.get("X-Repo-Commit")
            if headers.get("X-Error-Code") == "RevisionNotFound":
                commit = "none"
            elif headers.get("X-Error-Code") != "EntryNotFound" or not commit:
                return None  # The client too goes by what it has.
        self.heard = commit
        return answer

    def ask_about_repository(self) -> Any:
        api = self.given.get("self") or client("HfApi")(**self.among("endpoint", "headers", "user_agent"))
        revision, timeout = self.pinned or self.branch, self.given.get("etag_timeout")
        return self.ask(
            lambda: api.model_info(self.repo, revision=revision, timeout=timeout, **self.among("token"))
        )

    def ask_about_file(self, name: str) -> Any:
        revision, endpoint = self.pinned or self.branch, self.among("endpoint")
        url = client("hf_hub_url")(self.repo, name, revision=revision, **endpoint)
        timeout = self.given.get("etag_timeout") or client("constants").HF_HUB_ETAG_TIMEOUT
        options = self.among("token", "headers", "proxies", "user_agent")
        return self.ask(lambda: client("get_hf_file_metadata")(url, timeout=timeout, **options))

    def among(self, *names: str) -> dict[str, Any]:
        return {name: self.given[name] for name in names if self.given.get(name) is not None}

    @functools.cached_property
    def copy(self) -> Copy:
        """Due after any question to the hub. Each copy is told its answer."""
        found = [
            it
            for it in self.copies
            if (it.commit == self.pinned if self.pinned else it.is_at(self.branch, self.heard))
        ]
        if not found:
            raise NotOurs
        return found[0]

    def pass_on(self, copy: Copy, **changes: Any) -> Any:
        """For what we lack of that commit. The user's branch stays, since their cache lacks the rest."""
        return self.original(**{**self.given, "revision": copy.commit, **changes})


# Each decides, and returns what remains to be done. Errors in that are the caller's.


def hf_hub_download(call: Call) -> Callable[[], Any]:
    name = "/".join(filter(None, [call.given.get("subfolder"), call.given["filename"]]))
    places = [call.copy.ours, call.copy.theirs, call.copy.links] if call.pinned else []
    is_settled = any((it / name).exists() for it in places)
    answer, copy = None if is_settled else call.ask_about_file(name), call.copy
    if copy.gives(name):
        return functools.partial(str, copy.file(name))
    if isinstance(answer, Exception):
        return functools.partial(throw, answer)
    if copy.has_saved(name):
        return functools.partial(str, copy.file(name))
    if answer is None and copy.is_absent(name):
        cause = f"commit {copy.commit} of {call.repo} has no {name}"
        return functools.partial(throw, client("errors").LocalEntryNotFoundError(cause))

    def download() -> Any:
        found, branch = call.pass_on(copy), copy.theirs.parent.with_name("refs") / call.branch
        # If the user has no such branch, the file needs a name, as it would have without us.
        if call.branch != copy.commit:
            with suppress(OSError):
                branch.parent.mkdir(parents=True, exist_ok=True)
                with branch.open("x") as file:
                    file.write(copy.commit)
        return found

    return download


def snapshot_download(call: Call) -> Callable[[], Any]:
    answer, copy = call.ask_about_repository(), call.copy
    names = copy.names if answer is None else {it.rfilename for it in answer.siblings}
    patterns, folder = call.among("allow_patterns", "ignore_patterns"), copy.folder()
    # That is how transformers finds the folder. It takes an error for a model with no named chat templates.
    if call.given.get("local_files_only") and "allow_patterns" not in patterns and files_in(copy.links):
        return lambda: folder
    # A lease that `--release-when-ready` has given up keeps no folder.
    if names is None and not copy.ours.exists():
        cause = f"Chainload's copy of {call.repo} has left memory, and the hub cannot be asked"
        return functools.partial(throw, client("errors").LocalEntryNotFoundError(cause))
    wanted = list(client("utils").filter_repo_objects(sorted(names or files_in(copy.ours)), **patterns))
    is_offline = call.given.get("local_files_only") or client("constants").HF_HUB_OFFLINE
    # Only the hub could say that the commit has no such files either.
    is_in_doubt = names is None and not wanted and not is_offline
    lacking = [it for it in wanted if not (copy.ours / it).exists()]

    def add_the_rest() -> str:
        if not is_offline:
            call.pass_on(
                copy, **(patterns if is_in_doubt else {"allow_patterns": [*map(glob.escape, lacking)]})
            )
        copy.folder()
        # With no hub, the client may be content with whatever the user's cache has.
        if missing := [it for it in lacking if not os.path.exists(f"{folder}/{it}")]:
            raise incomplete(call.repo, folder, missing)
        return folder

    return add_the_rest if lacking or is_in_doubt else lambda: folder


def incomplete(repo: str, folder: str, missing: list[str]) -> Any:
    errors = client("errors")
    cause = (
        f"Chainload's copy of {repo} lacks {len(missing)} of the files that were asked for, "
        f"such as {missing[0]}, and the hub cannot be asked; "
        "publish it with those, or give the command {} in place of the name"
    )
    if hasattr(errors, "IncompleteSnapshotError"):
        return errors.IncompleteSnapshotError(cause, folder)
    return errors.LocalEntryNotFoundError(cause)


def try_to_load_from_cache(call: Call) -> Callable[[], Any]:
    name, copy = call.given["filename"], call.copy
    if copy.gives(name) or copy.has_saved(name):
        return functools.partial(str, copy.file(name))
    if copy.is_absent(name):
        mark = client("_CACHED_NO_EXIST")
        return lambda: mark
    return lambda: call.pass_on(copy)


def resolve_revision(call: Call) -> Callable[[], Any]:
    if call.pinned:
        raise NotOurs
    call.ask_about_repository()
    found = client("ResolvedRevision")(call.copy.commit, call.given.get("revision"), call.repo)
    return lambda: found


def hook(module: ModuleType) -> None:
    version = getattr(sys.modules["huggingface_hub"], "__version__", "")
    if not OLDEST_KNOWN <= tuple(map(int, re.findall(r"\d+", version)[:2])) < FIRST_UNKNOWN:
        return
    if module.__name__.endswith("file_download"):
        wrap(module, hf_hub_download)
        wrap(module, try_to_load_from_cache)
    elif module.__name__.endswith("hf_api"):
        wrap(getattr(module, "HfApi", None), resolve_revision)
    elif original := getattr(getattr(module, "hf_hub_download", None), "without_chainload", None):
        # A snapshot that the client makes must have each of its files.
        vars(module)["hf_hub_download"] = original
        wrap(module, snapshot_download)


def wrap(owner: Any, decide: Callable[[Call], Callable[[], Any]]) -> None:
    original = getattr(owner, decide.__name__, None)
    if original is None:
        return

    @functools.wraps(original)
    def wrapper(*args: Any, **kwargs: Any) -> Any:
        try:
            rest = decide(Call(original, args, kwargs))
        except Exception:
            rest = functools.partial(original, *args, **kwargs)
        return rest()

    vars(wrapper)["without_chainload"] = original
    setattr(owner, decide.__name__, wrapper)


def client(name: str) -> Any:
    is_a_module = name in ("constants", "errors", "utils")
    hub = "huggingface_hub"
    return import_module(f"{hub}.{name}") if is_a_module else getattr(import_module(hub), name)


def real(path: Any) -> str:
    return os.path.realpath(os.path.expanduser(str(path)))


def throw(error: Exception) -> None:
    raise error
