# What `tag` reads, and who reads a manifest

**Changed weights.** `tag` hashed only each file's last chunk, so it passed a checkpoint that was saved over while its last tensor was frozen.
To hash everything would make a rollback read 640 GB. The times in `attributes/` are absent for a bucket, are the original's for an upload, and can be set back.
So `publish` keeps a hash of the stamp by which it already detects changes, and `tag` reads whole only the files whose stamps differ. That costs one look at each file of several chunks, which was not timed.
A write through a mapping in a tmpfs may change no time, and is then missed.

**Manifests.** One had its publisher's umask, and showed a private checkpoint's headers. It now gets the mode that a pack would.
By itself that would lock out agents that read the files by an ACL, or as their owner while root publishes, so an ACL names those.
One that exists is not narrowed, since agents may load that version from another place.
Records, notes, attributes, stamps and a source's URL take a private manifest's readers in the one function that writes them, so `gc` cannot widen a record by rewriting it.

**Gated hubs and registries** were first left open, to save an anonymous login and a read at each `publish`. That was a leak. The options:

| option | why |
| --- | --- |
| Leave the headers out | The version's digest would depend on where it lies, and names and hashes would still show. |
| Refuse without a flag | Every first use of a gated model would fail, even for one user on one machine. |
| **As for uploads: private in a directory, refused in a bucket, and `--manifests-guarded` lifts both** | Chosen. Agents of another user are denied until the flag is given, and `publish` says so. |

**A cut pickle or MessagePack file** is found by walking its items and skipping their payloads. A look at the last byte would pass one cut pickle in 256, and says nothing of PyTorch's older format, which ends in raw storages.
Their sizes come from the fourth pickle. The fixtures were written by `torch.save`, `pickle` and `msgpack`, and are tested at every length from 16 bytes.

**An index that names an absent tensor** is refused. Some name a tied tensor that was never saved, and those now need `--allow-incomplete`.

The tests are in `python/tests/sources/test_vouching.py` and `test_whole.py`.

## Stores that users share

Private manifests at first shut out two kinds of people, with no warning.

**One who enters the folder by one group and reads the files by another,** or as their owner. An ACL says "or", and the path to a file says "and".

| option | why |
| --- | --- |
| Name either group, or the files' owner | The manifest would be more open than the files. |
| Name the users who are in both groups | The publisher's host need not know the agents' groups, and members leave. |
| Nest each entry in a folder for each group | Exact, but every entry would become a link, for a rare layout. |
| **Warn just when such a reader can exist, and let `--manifests-guarded` open the entries** | Chosen. A refusal would stop those whose agents run as root. |

**The second user with a private copy of one model.** The manifest goes by digest alone, and its bytes follow from the files. So one who cannot read it replaces it, keeping its readers.
A record cannot be rebuilt so, which is why two such users need two names.

**A private record is not damage.** `versions` and `gc` pass over it. It may name any folder, so `gc` then calls none unneeded and deletes no upload.
The tests are in `python/tests/sources/test_shared_stores.py`.

## Rare cases in 0.4.0

An ACL cannot name one who enters the folder by one group and reads the files by another, or as their owner. `publish` warns of those, who cannot load without the flag.
If `.chainload/` is on a mount that keeps no modes, a private model needs the flag too.
A version that lies in several places is described to the readers of any of them. Users who cannot read each other's copies publish them under different names. After opening its files to more readers, publish again.
`versions` and `gc` leave out, with a warning, the versions in a directory that you may not read, and exit with 77 if you give the name of one. Such a version may lie in any folder, so `gc` then lists none as unneeded, and exits with 77 where it would delete an upload.
An entry keeps the readers that it has, so `chmod` those that an earlier release wrote. Names, tags and digests are visible to whoever can list `.chainload/`.

For a pack or a delta, a file behind an ACL that shuts anyone out counts as its owner's alone, whatever the group or the default ACL of `.chainload/`.
