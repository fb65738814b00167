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
Publishers of one URL take turns, as for a record. The exact version is always printed.

## Copying

The listing that serves publishing in place reads each archive's headers by ranges, so it cannot serve a mirror without them, or a gzipped layer. A copy therefore reads each blob from end to end, and decides from its first 4 KiB
what it is, by the same rule. Layers are unpacked side by side, since one gzip stream is far slower than a network. The cost is that a file which a later layer replaces or deletes is refused, where a runtime would take the last.
A download to a local folder, followed by the old `--upload`, would have been less code, but needs a disk as large as the model.

## A separate review

Each fault has a test under `python/tests/sources/` that fails without its fix.

| what broke | fix |
| --- | --- |
| One 503 from a bucket ended a whole copy from a hub or a registry: reads were tried again, and writes never. A local `--upload` began the whole file again, so it never ended if each upload had one part fail. | Both share `backend/multipart.rs`, which tries each request again, and aborts an upload that fails. The library's writer cannot repeat its last request. |
| Of six publishers of one URL at once, into a bucket, some lost their line. Had two raced, `run URL` would have taken one quantisation in silence. | `turn.rs`, which was the record's own code. Where a store honours neither locks nor conditions, that race remains. |
| A withdrawn name kept its URL in doubt for ever. | Only versions that have a record count. |
| A publisher who could not write to the new `attributes/` folder could publish nothing. | It warns, and goes on. |
| A restart while the store was down replaced a compile cache's right times with new ones, so ninja would build it all again. | With no time to give, a file with the same bytes stays. |
| With a short `--compile-cache-wait`, the times were given up while the model was still loading. | Their time runs from when the model is ready. |

By reading, and with no test: one failed `readlink` during an eviction would have removed another version's named path, and `run` would have ended its server.

What held: a running reader through an agent's restart, a rollback to 0.2.0 and back; 0.2.0's `run`; another user, under an agent with umask 077; eight readers of four versions of one name that evict each other;
two caches into one folder; eleven malformed names; and a copy of 320 MB with odd names into SeaweedFS. Writes to GCS and Azure were not run.

Left as it is: with the store down, a restart waits 5 s for a cache's times. A `run` that ends in mid-copy leaves a draft for a day. A passing error of a directory store still ends a copy from a source.
