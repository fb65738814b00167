# B27. Each reader looks up nearly every file at the hub
Status: open

**Found by** a separate test of fleets, by a model, against a stand-in for the hub.

**How it showed.** One server of sixteen loaded versions that were published from `hf://` without `--upload`. Its rack made 1.3 to 16 requests for each file, spent a quota of three times what plain downloads need, and then waited for it to be renewed.

**Cause.** An agent asks the hub once where each file's bytes are, and keeps the link (`Sources::links`). But links are not shared between agents, and each reader is given chunks from all over the version.

**Attempts.** None was built, since either is a change of design.

- Agents could share links. A signed link is a credential, so it would reach nodes that have no token, and a member could send others to any address.
- A reader could be given whole files. That leaves readers idle when files are few, and stealing would still split them.

**Test.** `python/tests/sources/test_hub.py::test_a_fleet_looks_each_file_up_about_once` is expected to fail with eight nodes. They made 30 to 39 lookups for 8 files in ten runs, where it allows 16. One node makes 8.
