# A name in the path, loads by tag or URL, and copying a source into the store

## The name in a reader's path

vLLM knows an EAGLE draft by a word in its path, and SGLang some templates. Ours had only the digest.

| path | what goes wrong |
| --- | --- |
| `NAME@DIGEST`, a link beside the old one | transformers makes a module's name of the last part, and older releases fail on a dot in it, as in `llama-3.1`. A program that takes the last part for the digest breaks too. |
| `NAME/DIGEST`, where `NAME` is a link to `.` | Every client's `readlink` would work unchanged. But a walk that follows links goes round for ever, and nothing ties the link's life to a version. |
| **`names/NAME/DIGEST`, a link to the old one** | Clients that ask where the link leads must first drop the name. |

None was measured: it is one `readlink` for each load.

## Empty folders and execute bits

To carry them in a model's folder needs a third format of the manifest, and would give the same checkpoint another digest than 0.2.0 did. So `publish` names the empty folders, and the manual says what
readers see. A bucket has no folders, and its client drops the markers that some tools write for them, so there nothing is said.

## Loads by URL

A URL is a tag that `publish` moves. To ask the hub for the branch's commit at each `run` would put 2,400 requests on it, and would fail whenever the branch had moved past what was published.
"The last publisher wins" was the first idea, and is wrong for a repository of several quantisations, each published under its own name: a server would get one of them in silence. So each name has a line, and doubt is an error.
Two publishers of one URL that race may lose a line. The exact version is always printed.

## Copying

The listing that serves publishing in place reads each archive's headers by ranges, so it cannot serve a mirror without them, or a gzipped layer. A copy therefore reads each blob from end to end, and decides from its first 4 KiB
what it is, by the same rule. Layers are unpacked side by side, since one gzip stream is far slower than a network. The cost is that a file which a later layer replaces or deletes is refused, where a runtime would take the last.
A download to a local folder, followed by the old `--upload`, would have been less code, but needs a disk as large as the model.
