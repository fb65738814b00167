# B20. The manual denied that an interrupted upload leaves its copy
Status: fixed

**Found by** a separate test of the operators' tools, by a model.

**How it showed.** After a SIGTERM, all that had been copied stayed under `chainload-uploads/`, and no `gc` freed it. One page said so, and another said that only small files are left.

**Cause.** The second sentence was older than `--upload`.

**Fix.** It now says what stays. `gc` still leaves such a folder: it deletes only files that it has hashed against a manifest, and this one has none, and looks just like an upload that is under way.

**Test.** None, since only the manual changed.

**Cost.** None.
