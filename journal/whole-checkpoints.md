# What `publish` and `tag` vouch for

**The problem.** A check against public bug reports of similar tools showed that `publish` exited with 0 for a checkpoint that lacked a shard, or held
a Git LFS pointer. `tag` looked only at the record, so it pointed `prod` at a version whose folder had been deleted. A fleet stages such a version, and fails as its servers restart.

**The decision.** Each file gives a claim, from its first 4 KiB and whatever those ask for: a header, an index, or a zip's end. One pure rule compares the claims
(`crates/store/src/checkpoint/`). It runs before the hashing, for every kind of source, and again in `tag`, since 0.2.0 published without it. Nothing of it enters the manifest, so digests stay.
It refuses only on proof, and warns of the rest.

| option | outcome |
| --- | --- |
| Refuse any `.safetensors` that does not parse | Rejected by reading: encrypted weights keep that name, and so do stand-ins for weights. It is a fault only if a sibling shard is sound. |
| Trust the numbers in shards' names | Some repositories count from 0, and some drop their last shards and mend only the index. So an index outranks the numbers. |
| Compare an index's `total_size` with the shards | Not built. Tools disagree on what it counts, and the shards' own headers say more. |
| Refuse an index that names an absent tensor | Only a warning, since tied tensors may be named and not saved. |
| Take the claims from the bytes as they are hashed | Not built. It would save 4 KiB a file, but give the answer only after reading everything, and `tag` hashes no whole file. |
| The `safetensors`, `gguf` and `zip` crates | Not tried. We need only a length, from ranged reads, and must tell "cut short" from "not that format". |
| `tag` hashes every chunk | Minutes for a large model, in the middle of a rollback. It reads each file's last byte, and hashes about 256 MiB of last chunks, which catches a checkpoint that was saved over. |
| `tag` fails if it may not read the files | A job that only moves tags would stop working. It warns. An outage does fail it. |

**How it was checked.** A property test makes sound checkpoints in three formats, and harms one shard in one of eight ways. Files from the real `gguf` and `h5py` writers passed whole, and were refused
without their last byte: both HDF5 superblocks, and 31 of 34 tensor types. That showed two types that the table lacked, which were added. Q8_1 stays out, since it is used only while computing.
Index files were also tried with other line ends, spacing and key orders. One that is not JSON gets a warning, and the shards' numbers still count.

**What it cannot see.** A cut msgpack or bare pickle file, or an ONNX model's missing external data. A hole in the middle of a file whose downloader left no mark. A missing tokenizer or config.

## Uploads keep their modes

`--upload` made a file of mode 600 readable by all. Refusing private files would stop everyone whose umask is 077, so the copy is now made with the original's mode, as `cp` would.
It is narrower still if a private subfolder hid the original, or if the copy's group is another.
A bucket has no modes, so there `publish` can only say that its policy decides.

## A separate review

**What held.** Five real repositories were published through a mirror of the hub: MiniLM as safetensors and as ONNX, resnet18, whisper-tiny and SmolLM2-135M. None is sharded.
Made-up layouts of diffusers with fp16 variants, Mistral with three formats, a PEFT adapter, Llama with `original/` and OpenVINO were published and tagged, whole and with selections.

| what broke | now |
| --- | --- |
| An index with no weights at all only got the warning for a stale one. That is how a download looks that has fetched just the small files. | It is refused, unless its folder has other weights, or the shards were left out by a pattern. `tag` cannot know the patterns, so it lets this pass. |
| A cut ONNX file passed. | The graph gives its own length. The 32 files that come with the `onnx` package pass whole, and are refused at two thirds. |
| `sparse-8B-2of4.safetensors` and `fold_1_of_5.pt` were taken for shards, and `model.pt.20260108` for a downloader's leftover. | Those forms need a padded number or a word such as "part", and a leftover needs a letter among its digits. |
| `tag` refused a version that had moved, if its login could not read the new place. | Only a loss in every place is proof. |
| The upload of a folder of mode 700 was readable by all. The top folder had been left out because temporary folders are all private. | It counts, as for `cp -r`. A copy that agents cannot read fails loudly, and a leak does not. |

**Still so.** A lone `.safetensors` file that is not in that format only gets a warning. S3 answers 403 for a deleted file to a login that may not list, so `tag` then warns and goes on.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**Publishing**

A version is its files' paths and bytes. Readers see every file as read-only, not executable and with one fixed time, and see no empty folder. `publish` names the empty folders
that it leaves out: if an engine needs one, as a Triton ensemble does, put a file in it. In a folder that it can see the modes of, it also names a program, which a reader must copy before running it.

- PATH is a folder or one file in the store, and `publish` says which it took. A bare path, such as `llama/06`, is taken from the store's
  root, or failing that from the current folder. If the two give different places inside the store, it is refused. A path that begins with
  `/`, `./` or `../` means what it does to a shell, so a bucket refuses it; the whole of a bucket store is named by its URL.
- In a directory store, the files and their folders are synced to disk before the version is recorded.
- A version has at most 262,144 files, whose paths add up to at most 16 MiB. Its folders are at most 64 deep, and their depths add up
  to at most 1,048,576.
- `--upload` takes a local folder instead, and first copies its files into a new folder under `chainload-uploads/` in the store.
  It refuses a link that is not excluded. It is meant for [compile caches](../docs/guides/first-token.md#compile-caches). In a directory store, a copy is no more open
  than its original, or than PATH or a subfolder that hid it. So agents of another user cannot read what came from a private folder, such as `mktemp -d` makes. A bucket has no modes, so it takes such files only with [`--uploads-guarded`](../docs/concepts/security.md#keeping-a-private-model-private).
- The manifest repeats each safetensors header, up to 32 MiB in all, so `publish` reads the chunks that hold one twice. Such a manifest
  is in format 2. Manifests in format 1 still load, but publishing their files again gives a new version.
- Symlinks are followed as long as they lead to files inside the store, so a Hugging Face snapshot publishes as it is
  if the store also holds its `blobs`. Agents follow no other link, so publishing cannot show anyone an agent's private files.
  The version records where each link led, so it outlives a link such as `latest` that moves on. If the files move instead, loads follow the link.
  A broken link, a socket, or a name that has a
  control character or is not UTF-8 is an error.
- `--include` and `--exclude` take patterns such as `'*.safetensors'` or `original`. They match paths within PATH, `*`
  crosses folders, and `--exclude` wins. An `--include` that adds no file is an error, and an `--exclude` that matches none gets a warning.
- `.cache` and `.git` are left out unless an `--include` names them, so two downloads of a model are the same version, and `publish` says so.
  `.chainload`, and a draft that `run` has left in a compile cache, are always left out, which it says too. So is a deleted file that a mount shows until it is closed, as `.nfsXXXX`, `.fuse_hiddenXXXX` or `.__smbXXXX`.
- If a file changes, appears or goes during the hashing or the upload, nothing is published. To be sure of that, `publish` reads an
  upload twice, and so a folder in tmpfs. An interrupted `publish` leaves at
  most a manifest, notes and markers that no record names, and with `--upload` what it had copied, which you can delete.
- With more than 8 MiB to read, `publish` first tries a write. It then waits up to five minutes for a store or a source that fails, and says so.
- In a directory, new entries and uploads get your umask, or [are as private as the files](../docs/concepts/security.md#keeping-a-private-model-private), and agents must be able to read them. An entry that `publish` or `tag` replaces keeps the readers that it had.
  An ACL names those whom its owner and group leave out. If they cannot be kept, the command exits with 77, and the old entry stays.
  Where there are no POSIX ACLs, the old group stays instead of yours, with a warning.
- A mount must be able to rename a file, and must keep what it has synced. rclone's can lose a tag with `--vfs-write-back=0s`.

**Unfinished checkpoints**

| refused | only a warning |
| --- | --- |
| An index, such as `model.safetensors.index.json`, names a shard that is missing, or a tensor that its shards lack. | None of its shards is there, but other weights are, or you left the shards out. Or it is not JSON. |
| A numbered shard or a GGUF split is missing. | An index shows that those shards are not used. |
| A weights file is empty, or a safetensors, GGUF, ONNX, HDF5, MessagePack, pickle, zip-based (PyTorch, NumPy, Keras) or index file is cut short. | |
| A file is a Git LFS pointer, or a weights file is a server's error page. | |
| A shard is not in its format, or is too long, while another of its set is sound. | The same in a file with no sound sibling. |
| A downloader has left a file such as `NAME.incomplete` or `NAME.part`, or `NAME.aria2`. | `NAME` is there too, and the downloader is not aria2. |
| | The same weights seem to be there in several formats. |

The table is the whole check: it does not parse other formats, such as joblib's, or follow an ONNX model's references to external data.
A pickle is measured, and never run. Like a MessagePack file, it can take one read for each large tensor.

**Tags**

`tag` applies the same check, and first makes sure that each file is still in one of the version's places. It hashes each file's last chunk, and all of a file whose time or ETag is not what `publish` last recorded.
Releases before 0.4.0 recorded none, so their versions are read whole until they are published again. It exits with 65 if a file is gone, shorter or changed. If its login may not read the manifest or a file, it exits with 77, since a bucket may answer so for what it lacks. An archived file fails `tag` too. `--allow-incomplete` skips all of this,
as for a version that only the nodes still hold.
