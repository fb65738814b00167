# Packs: a coded copy in the store

With 400 Gb/s servers, storage is the tightest cut: 640 GB take 16 s at 40 GB/s, while a link needs 9 s for the coded bytes. Only fewer bytes in the store can help.

## Choices

Only the chosen rows were built, and [the last two have changed since](hop-passes.md#each-change). The others were weighed on paper.

| question | option | why |
| --- | --- | --- |
| How is a pack found? | In the manifest | It would change the digest. |
| | Each head asks for the index | A round trip of a slow bucket for every version that has none. |
| | **A list of codings in the record** | Heads and lenders read that anyway, and 0.2.0 ignores the field. A difference from a base can be another name in it. |
| Where is a chunk in it? | At its raw offset, with holes, as on the disk tier | A bucket has no holes, and a `Range` needs the length. |
| | Lengths in the record | `versions` reads every record. |
| | **An index of four bytes a chunk** | 610 kB for 640 GB. Offsets and parts follow from the manifest. |
| How many objects? | One, or one for each file | Both need multipart uploads, and a killed one is billed for unseen. |
| | **One for each 32 MiB** | Each is one request, and 16 are under way. |
| When is it made? | While hashing | It would save a read. But the digest is not known yet, so a killed run would leave a folder that the next could not use. |
| | **Afterwards, from the published version** | The same code then packs an old version. |
| What if it fails? | Give it up for the load | One 503 from a throttling bucket would add half as many bytes again, when they hurt most. |
| | **Rest it for twenty times what the failure took** | One rule covers a missing part, wrong bytes and a hang. |
| Does a head forward the pack's bytes? | Yes | Each chunk is coded by one head in the whole fleet, for 0.11 CPU-s a GB: 2 CPU-s on each of 32 heads for 640 GB. |
| | **No, it codes afresh** | Relays then forward that. The format on the wire stays free to change. |

A length before each block of 64 KiB lets a head decode as bytes arrive, so a read in flight holds one block and not one chunk.

Two things were missed in the first design. A pack is the first file under `.chainload/` that holds weights, so in a directory it takes the files' access, as an upload does.
And a lender forgets a version when a read fails, so it would have tried a hanging pack for ever.

## Measured

Under an outside judge, 64 agents in 16 racks, with bytes and rates at 1/10000, loaded packed BF16 in 12.1, 11.9 and 12.0 s. Its floor is 10.9 s, and that of raw bytes is 16.
Storage sent 0.69 to 0.70 copies, of which the index was 0.007.

On 32 quiet cores, with 12 GB in a tmpfs, `publish` ran at 19.7, 24.8 and 24.6 GB/s, and with `--pack` at 5.2, 5.6 and 5.8. Where storage is the limit, it moves 2.7 times the bytes.
[reading-storage](reading-storage.md#ten-gigabytes-a-second) has one node's rates: a pack costs less CPU than the raw file, since decoding is cheaper than the bytes that it saves.

The decoder and the index took 3.0 million inputs from the fuzzer in four minutes, with no finding.

**One run of 400 agents on random bytes, with no pack, took 101 s against a limit of 58,** read 2.06 copies, and read 0.18 again within racks. Its machine waited 189 s for its host's processors,
against 5 or less in the other runs, and its logs were not kept. With 128 agents on a busy machine, this build took 21.0 and 21.4 s and the one before packs 20.9, each with one copy. The cause is not known.

## A separate review

It used real agents. Each fault has a test in `python/tests/sources/test_packs.py` that fails without its fix.

| what broke | fix |
| --- | --- |
| In a store whose folders set the group, the pack of one team's files could be read by the store's whole group. A default ACL would do the same. An upload's rule had been reused, but an upload is meant to pass to that group. | A private pack gets the files' own group, or only its owner, and no ACL. |
| A folder that had been replaced by a link to a closed one gave a public pack, since a link's mode is 777. | Links are followed, and every place of a file counts. |
| A store with a closed top folder got a pack for its owner alone. | That folder shields the pack too, so it does not count. |
| One chunk that hung in the pack went from head to head, and each waited its own 8 s: the fourth asked for it 25 s after the first. | After a slow failure the head asks for one byte of the index. If the store answers, it reads the file itself. With one part hanging, a loader and its lender then took 10.5 s instead of 17.4 (single runs, busy machine). A store that is really out costs a second more. |

What held: packs of a hub's and a registry's models, in place and with `--upload`, in a stand-in bucket, and one in SeaweedFS; and loads into memory and onto disk while the pack was spoilt and rewritten, and an agent was killed every 3 s.
By reading only: a mount's thread writes to a lent slot under the lock that its owner takes to have it back, and that comes before the chunk is verified or given up. So no late write can land.

Left as it is: `--max-storage-rate` counts raw bytes, which errs on the store's side. In a bucket, a policy for the files' prefix did not cover their pack.

## Seals, which were built and then dropped

That last point was a leak, and a line in the manual is no fix. `publish` writes only under `.chainload/`, so the copy must guard itself. Only the last row was built.

| where the key comes from | why not |
| --- | --- |
| The fleet's secret | A publisher does not have it, and it says nothing of who may read which model. |
| The files' ETags | A listing shows them, and a web server in front of a directory makes up others. |
| Any one raw chunk, with the key wrapped once for each | It costs no request, but the tokenizer or a frozen embedding of a public base opens everything. |
| A sample of each chunk, for that chunk | It doubles the requests, and leaks each chunk whose sample falls in a frozen tensor. |
| **All of a few samples** | It holds if even one is unknown. |

Even steps alone were the first plan. A merged adapter changes about a tenth of the bytes, so 16 of them would all miss in one case of five. Hence a sample from each kind of tensor.
The index lists the samples, so the choice can improve with no new format. That costs a head one more round trip, inside the half second that it already allowed the index.
Each head reads the same samples, so a count of bytes shows a few kilobytes read twice in a domain. And a pack no longer loads once its files are gone, which is the point.

### Why they were dropped

A separate review found that those samples broke promise 5: an outside log showed 0.2 to 0.7% of a model read twice in a domain, and two tests had been loosened to allow it.
The seal also still leaked a fine-tune that missed every sample, while the manual said that it was safe. The code is in 9c0909e2. These mends were weighed on paper:

| option | why not |
| --- | --- |
| One node opens the seal, and passes the key to its peers | Its samples are still read twice whenever their chunks are read raw, as by a node with no base. |
| Leave the sampled chunks out, let the chains carry them, and derive the key from those | It keeps the promise. But every head waits for up to 64 chunks to go around before its first packed read, a part must fetch chunks that it does not want, and the fine-tune still leaks. |
| Seal only in buckets | That breaks the promise just where it is hardest to see. |
| Wrap the key under the fleet's secret | It leaks nothing, and is the one to build if a policy proves too much to ask. But every trainer would hold the secret, and with none given the pack is open anyway. |

So for a while **a bucket's policy for the files' prefix again did not cover their pack.** `publish` warned of that, and [the manual](../docs/concepts/security.md#keeping-a-private-model-private) gave the one rule that closed it. Both tests are restored.

The 64 agents seemed to have slowed from 12.0 s to 12.5 to 12.7 with the seal. In alternate runs on one quiet machine, the commit before it took 12.6, 12.3 and 12.2 s, and the one that drops it 12.4, 12.3 and 12.6, with nothing read twice.
So the earlier code is as slow there, and no regression shows.

## Keys that cost no second read

An agent has only `GET`, and a publisher writes only under `.chainload/` and has no secret. So a key can only come from the files' bytes, and promise 5 holds only if those are bytes that the load fetches once anyway.

| for | option | why |
| --- | --- | --- |
| either | A random key beside the files, as `PATH/.chainload/key` | It would leak nothing. But `publish` must not write there, and a trainer's folder may be read-only. |
| a pack | One key, from a few chunks that the chains carry | Heads wait for it, lenders hold no chunks, and a fine-tune that misses those chunks leaks whole. |
| | **For each chunk, a sample that is cut out of the pack** | Whoever is granted the chunk reads both, so planners, lenders and parts know nothing of it. It doubles the requests. |
| a difference | A sample for each chunk | Every node would read it, or it would be read again by a node with no base. |
| | **One whole chunk, fetched as a part of the version** | The publisher knows which chunks have changed most. A node with no base gets the same chunk by the same chain. |

The sample for each chunk had been dropped on paper, since it might fall in a frozen tensor. One range that spans every edge between tensors in the chunk ends that, in one request.
If the pack fails, the file is read around the sample, so even then no byte is read twice. The index is now deflated, which pays for its two new columns.

A node that skips steps gets their keys from the newest. Fetching an opener of each would need their manifests, room for each, and their files, which trainers delete.
So one who may read both ends of up to eight steps can learn those between. The manual lists that, and what else follows from knowing the key's bytes by other means.

| what it costs | before | after |
| --- | --- | --- |
| 64 agents from a bucket in which one request in a hundred takes 5 to 30 s, on a busy machine. With no pack they took 22.5 s. | 16.6, 17.5 s | 19.8, 21.2, 22.2, 23.8 |
| The same, if one read in 25 may be hedged and not one in 50 | | 18.4, 18.8, 19.0 |
| The share of SmolLM2-135M that a load reads. Its tensors are smaller than a chunk, so the sample spans whole ones. | 0.67 | 0.86 |

A range for each edge would mend the last, at a request for each tensor. That was not built.

From a store that answers at once, on a quiet machine, the 64 agents took 12.4, **12.9** and 12.5 s against a limit of 12.8, with nothing read twice. Before, they took 12.2 to 12.6.

### A separate review of these keys

| what broke | fix |
| --- | --- |
| A lock held earlier steps' keys, and each of those opened its own lock. So a run's first and last versions gave every step between, however many. Found by reading. | Patches are encrypted under a hash of the lock's secret, and later locks hold only that. |
| A short header followed by zeros, as a `.npy` file may begin, was a sample that anyone could guess. Found by reading. | A sample goes on until a quarter of its usual length repeats nothing. |
| One of the two chunks of the difference's fixture had become its opener, so its runs were never decoded. | The fixture has an opener of its own, and three steps. |
| The test of a source's pack passed with half of the pack unread. | Every read of a file that is larger than a sample fails. |

What held, on real agents: six nodes with other bases or none, wanting parts or the whole, read no byte twice. Nor did loads that were cancelled while they waited for an opener or a sample.
A kill or a hang at the opener, a lost or spoilt lock, and samples that hung, failed or were spoilt cost only time. A node eight steps behind took the differences.
`gc` kept a retired version that had been used once, also as a part or a compile cache, on a node that was then killed.
In four minutes each, the fuzzer gave packs 2.4 million inputs and differences 2.5 million, with no finding.

Left as they are:

- No key and counter cover two secrets: a difference's key is random, and a packed chunk's includes its hash. Two codings of one and the same chunk may share them.
- A long header that is public, such as a GGUF file's vocabulary, opens the chunk in which it ends. A patch with no witness opens to a reader of a later step. The manual lists both.
- A file that is denied or has changed is first reported as a failing pack.
- `evict` was refused as busy just after a load that waited for its opener had been cancelled. It worked once the store had answered.
- A version's last use is when a reader asked for it, and not when its lease ended. So a server that ran for longer than the grace gives only one grace after it stops.

## The keys are undone

The keys changed `floats-1` and `difference-1` under their old names, as did a quicker layout of a patch's changes. Users have both formats from 55530738, and none of theirs opened ([B19](bugs/B19-stored-packs-do-not-open.md)).

| option | why |
| --- | --- |
| Keep the keys as second formats, and read both | Two decoders for each, for good. The keys still leak between related checkpoints, which is the usual case for a private fine-tune, and an operator who trusts them sets no policy. They also cost a fifth of a bucket's speed. |
| **Go back to the first formats, and refuse a bucket until `--packs-guarded` is given** | Chosen. Nothing leaks from a bucket by default. In a directory they are the publisher's alone until then, which leaves [B1a](bugs/B1a-pack-behind-a-web-server.md). |

The code of the keys and of that layout is in commit 17dc3f97.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**Packs**

- **It takes room:** 0.67 of a BF16 model, or 0.84 of an FP8 one. A chunk that shrinks by less than 8% is left out, so keep the files.
- **Packing reads the version once more,** after publishing it. If that fails or is killed, the version still loads. Run it again to finish a pack, or to mend one.
- **A pack that is missing, cut, wrong or refused costs only time.** The agent warns, and reads the file: at once, or after about 10 s if the pack hangs.
  One failure in twenty reads is forgiven while other reads work. Otherwise it leaves the pack alone for twenty
  times as long as the failure took, and at least a second. Reads wait up to half a second for the pack's index, and then use the files until it has come.
- **The record says whether there is a pack,** so a version without one costs no request. To drop a pack, delete `.chainload/packs/DIGEST`.
  Publishing the version again brings that name's record up to date.
