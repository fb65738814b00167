"""A stand-in for the Hugging Face hub and its CDN. The real client is what keeps it honest: see
`test_the_real_client_and_we_get_the_same_version`."""

import hashlib
import os
import re
import time
from urllib.parse import parse_qs, quote, unquote, urlsplit

from server import Server, ranged

LARGE_FILE_BYTES = 100_000
PAGE = 2


class Hub:
    def __init__(self):
        self.commits, self.branches, self.renamed = {}, {}, {}
        self.private, self.gated = set(), set()
        self.tokens = {"hf_member": True, "hf_stranger": False}
        self.large_files, self.signature = {}, "first"
        self.limited_until, self.ignores_revisions = 0, False
        self.withheld, self.troubles, self.delay = None, [], 0
        self.site, self.cdn = Server(self.answer), Server(self.deliver)

    def push(self, repo, files, branch="main"):
        commit = os.urandom(20).hex()
        self.commits[repo, commit] = files
        self.branches[repo, branch] = commit
        self.large_files |= {sha256(content): content for content in files.values() if is_large(content)}
        return commit

    def answer(self, exchange):
        if (left := self.limited_until - time.monotonic()) > 0:
            return 429, {"RateLimit": f'"resolvers";r=0;t={int(left) + 1}'}, b""
        url = urlsplit(exchange.path)
        # Data sets share the models' names here.
        place = re.sub(r"^/api/\w+/\w+/\w+$", r"\g<0>/revision/main", url.path.removeprefix("/datasets"))
        api = re.fullmatch(r"/api/(?:models|datasets)/(\w+/\w+)/(revision|tree|paths-info)/([^/]+)()", place)
        route = api or re.fullmatch(r"/(\w+/\w+)/(resolve)/([^/]+)/(.+)", place)
        if not route:
            return 404, {"X-Error-Code": "EntryNotFound"} if "/tree/" in place else {}, b""
        repo, verb, revision, path = map(unquote, route.groups())
        if repo in self.renamed:
            return 307, {"Location": exchange.path.replace(repo, self.renamed[repo], 1)}, b""

        token = exchange.headers.get("Authorization", "").removeprefix("Bearer ")
        if token and token not in self.tokens:
            return 401, {"X-Error-Message": "Invalid credentials in Authorization header"}, b""
        if (repo, "main") not in self.branches or (repo in self.private and not self.tokens.get(token)):
            return (404, {"X-Error-Code": "RepoNotFound"}, b"") if token else (401, {}, b"")
        commit = self.branches.get((repo, "main" if self.ignores_revisions else revision), revision)
        if (files := self.commits.get((repo, commit))) is None:
            return 404, {"X-Error-Code": "RevisionNotFound"}, b""

        if verb == "revision":
            return 200, {}, {"id": repo, "sha": commit, "siblings": [{"rfilename": name} for name in files]}
        if verb == "tree":
            return self.page(url, files)
        if verb == "paths-info":
            asked = parse_qs(exchange.body.decode()).get("paths", ())
            return self.page(url, {name: it for name, it in files.items() if name in asked})
        if repo in self.gated and not self.tokens.get(token):
            return 403 if token else 401, {"X-Error-Code": "GatedRepo"}, b""
        if (content := files.get(path)) is None:
            return 404, {"X-Error-Code": "EntryNotFound", "X-Repo-Commit": commit}, b""
        if not is_large(content):
            return ranged(exchange, content, {"X-Repo-Commit": commit, "ETag": f'"{git_id(content)}"'})
        link = f"{self.cdn.url}/{sha256(content)}?signature={quote(self.signature)}"
        linked = {"X-Linked-ETag": f'"{sha256(content)}"', "X-Linked-Size": len(content)}
        return 302, {"Location": link, "X-Repo-Commit": commit, **linked}, b""

    def page(self, url, files):
        entries = [
            {"type": "directory", "path": it, "oid": "0" * 40} for it in {*map(os.path.dirname, files)} - {""}
        ]
        for path, content in files.items():
            entries.append({"type": "file", "path": path, "size": len(content), "oid": git_id(content)})
            if is_large(content):
                lfs = {"oid": sha256(content), "size": len(content), "pointerSize": 134}
                entries[-1] |= {"lfs": lfs, "oid": git_id(b"a pointer")}
        start = int(parse_qs(url.query).get("cursor", [0])[0])
        link = f'<{self.site.url}{url.path}?recursive=true&cursor={start + PAGE}>; rel="next"'
        return 200, {"Link": link} if start + PAGE < len(entries) else {}, entries[start : start + PAGE]

    def deliver(self, exchange):
        time.sleep(self.delay)
        name, _, signature = exchange.path[1:].partition("?signature=")
        if signature != self.signature or "Authorization" in exchange.headers:
            return 403, {}, b""
        if self.troubles:
            return 400, {}, f"<Error><Code>{self.troubles.pop()}</Code></Error>".encode()
        return (self.withheld, {}, b"") if self.withheld else ranged(exchange, self.large_files[name])


def is_large(content):
    return len(content) >= LARGE_FILE_BYTES


def sha256(content):
    return hashlib.sha256(content).hexdigest()


def git_id(content):
    return hashlib.sha1(b"blob %d\0" % len(content) + content).hexdigest()
