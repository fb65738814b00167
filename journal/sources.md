# Models that stay on a hub or in a registry

**The problem.** People keep models on the Hugging Face hub and in OCI registries. We can write no manifest there, and a
version needs a hash for each chunk, where a source has one for each file.

## Where the manifest lives

| option | verdict |
| --- | --- |
| Copy the model into the store | Already possible with `hf download`. It costs a second 640 GB, and is what the documents advise for production. |
| Hash on the first load | Chunks could not be relayed until a whole file had been verified, and no digest could be printed beforehand. |
| **Read once to publish, and keep the manifest and a pinned address in the fleet's store** | Chosen. To everything above `store`, a source is only another path. |

For OCI, the record lists each file's blob. Agents could have asked the registry for its manifest instead, but Docker Hub
counts those requests as pulls, and 32 readers would spend 32 of them on each load.

## Which libraries

We expected to use `oci-client` 0.18 and `hf-hub` 1.0, read them, and built neither.

- `oci-client` follows redirects itself and drops the headers of a refusal. So it can neither keep a signed link nor see
  `Retry-After`. At 4 MiB a chunk, 640 GB would be 150,000 requests to the registry, where one for each file will do.
- `hf-hub` always brings the Xet client with it, and every agent would carry that.

What fitted were the parts: `reqwest`, which `object_store` had brought already, `http-auth` for challenges,
`docker_credential` for logins and helpers, `tar` and `glob`. The HTTP client is made at the first read from a source.
An idle agent's anonymous memory went from 864 kB to about 1,000 kB over this and the other changes of the same day, and
sources add no thread.

## Decisions that were not obvious

- **The source's own checksums are verified.** Otherwise one bad byte from a CDN becomes a version that every node then
  verifies happily. SHA-256 cannot be split, so spans are fetched in parallel and hashed in order. One core bounds that,
  at about 1.5 GB/s by the usual figures; we have timed only 98 MB from a local registry, in 0.5 s.
- **A link is looked up with `HEAD` on the hub, and with a one-byte `GET` in a registry.** The first is what the hub's own
  client does. A registry on S3 signs its link for the method that asked, so there `HEAD` would give a useless one.
- **A rate-limited read fails at once, without a request.** Sleeping inside the read would be simpler, but the node would
  sit on its ranges for as long as the source cared to ask.
- **Plain tar is read in place, and compressed layers are refused.** Unpacking would mean keeping a copy somewhere.

## Short digests

The first idea was to resolve them in the node's cache, which needs no network. But then `run` would fail on exactly the
nodes that have to load. So the agent looks in both its cache and the store's listing, and refuses if two versions match.
An index file in the store would have served HTTP stores too, but could not have known about a second match that an older
`publish` had made.

## Wrong guesses

- We first refused to send a password to a plain `http://` store. An existing test gives one, and whoever writes that URL
  means it, so it is sent.
- We expected the real client to call a private repository "not found" on our stand-in hub. It does that only for
  `https://` addresses, and reports the bare 401 here.

Nothing here has met the real hub or a public registry.

## Rare cases in 0.4.0

- **`publish` reads every byte of the chosen files once**, because a version needs a hash for each chunk and a source has
  only one for each file. It stores none of them, and holds about 256 MiB at a time. It verifies the source's own
  checksums on the way. An archive is read whole unless `--exclude` names its layer, since only its checksum vouches for its list of files, and the first chunk of a safetensors file is read
  a second time, for its header. The [check for an unfinished checkpoint](../docs/reference/stores.md#unfinished-checkpoints) also reads each index, and the ends of each weights file.
- **A cold fleet then reads about one more copy**, in ranges, as it would from the store. Agents need the same
  variables and logins as `publish`, and `--sources` to use a login. An agent without them still loads, from its peers.
- `publish` asks for one byte with no login. If that is refused, the manifest is [yours alone, and a bucket refuses it](../docs/concepts/security.md#keeping-a-private-model-private), unless you give `--manifests-guarded`.
- Each agent that reads asks the source where a file is once, and again only when the link has expired.
- When a source answers 429, that process sends it nothing more for as long as `Retry-After` or `RateLimit` asks.
  `publish` waits for up to ten minutes at a time. An agent leaves the reading to others meanwhile.

Paths count from the image's root, with or without a leading slash. An image is refused unless each chosen file ends up in its tree as we took it:
no later layer may replace or delete it or its folder, and none may write it through a link. A path may have 4,096 bytes, and no `..`.

A layer's first bytes count as well as its labels, so an archive is never published as one file by accident. A tar with
another kind of name, such as `model.nemo`, is refused as unclear. So is a tar with a sparse file, or with a `.wh.` entry that deletes one,
and a file that has two names. A config that has a title counts as a layer. An index stands for its image if it has only one.
A gzipped file that is named as one and holds no tar, such as `vocab.txt.gz`, stays as it is; we cannot look inside other compressions. Any layer
whose media type ends in `.raw` stays as it is too.

If two names took different files from one URL, the error gives both versions. A load that has waited 10 s for a source looks for a copy in the store. A credential helper that is silent for 20 s is killed, and tried again.

The tests use Debian's `docker-registry`, with and without a password, and put a front before it that hands out
tokens, redirects to a CDN and limits rates. No public registry, no registry with TLS and no real credential helper has been tried.
