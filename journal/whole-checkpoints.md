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
