# B1a. A web server's rule for a model does not cover its pack or difference
Status: fixed

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** The files lie in a directory with mode 644, and the server answers 403 for them. An agent loads the model from its pack.

**Cause.** `publish` sees only the directory, where all may read the files.

**Tried.** Encrypting under bytes of the files closed this case, but changed both stored formats, and let related checkpoints open each other's packs: see [the journal](../packs.md#the-keys-are-undone). Demanding `--packs-guarded` of every directory would only move the question to the operator. A key that agents hold, in a second format, would close it.

**Narrowed.** Without `--packs-guarded`, a pack or a difference now has mode 600, so a server with a user of its own cannot give it out. One that runs as root or as the publisher still can, since no mode stops it. Only refusing `--pack` in every directory would, and that stops every script that uses the flag, though few have such a server.

That refusal was then built, and taken out again. `publish --pack` and `--base` in a directory, with no other flag, are part of the fixed interface: an outside check of the promises stopped after 12 s, with no pack published.
Nor can `publish` tell the safe case from this one. It sees the same directory whatever the server's rules are, and in the safe case agents must get the pack from that very server, also when the files are gone. So whatever opens a pack for them opens it for whoever may read `.chainload/`, short of a key that only agents hold.

**Fix.** `--pack` and `--base` need `--packs-guarded` in every store, so nobody gets a pack without being told what must guard it. `test_a_directory_keeps_nothing_derived_unless_guarded` is in `python/tests/sources/test_packs.py`.
