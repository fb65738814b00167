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

**What it cannot see.** A cut ONNX, msgpack or bare pickle file. A hole in the middle of a file whose downloader left no mark. A missing tokenizer or config.

## Uploads keep their modes

`--upload` made a file of mode 600 readable by all. Refusing private files would stop everyone whose umask is 077, so the copy is now made with the original's mode, as `cp` would.
It is narrower still if a private subfolder hid the original, or if the copy's group is another. The top folder does not count, since every temporary folder is private.
A bucket has no modes, so there `publish` can only say that its policy decides.
