# Clearing a store

## The problem

Hourly checkpoints of 640 GB add 15 TB a day, and nothing removed a version or a tag. Deleting is the one thing here that cannot be undone, and a store may have no locks or conditional writes.

## What was built

- `gc/rule.rs` is a pure function from the catalogue, the fleet's use and the date to each version's fate.
- Retirement is a time in the record. Heads read that anyway, so the warning costs no request.
- `gc` announces the paths that it may delete, and then surveys the store again. A publisher writes its record, and then reads the announcements. One of the two always sees the other, as in Dekker's algorithm.
  That costs a `publish` three listings of a small folder, and the `tag` of a version that is not retired nothing.
- A removed tag is a numbered move like any other.

The tests freeze `gc` at each of its requests while a `publish` or a `tag` runs, and the other way round, and kill it at each. A property test plays random histories over shared folders, names and digests.

## Dropped on paper

| option | why |
| --- | --- |
| Rely on the grace alone. | An old checkpoint may be published again, or a new version may share its files, just as it is freed. |
| A lock. | Some stores ignore conditions, and a `gc` that hashes for an hour would hold up every trainer. |
| The publisher waits for `gc`, and tries again. | By then its files may be gone. The case is rare, and an error is simpler. |
| Retirement in a file of its own. | `gc` would never write a record, but every head would make one more request. |
| Judge a file by its size and time, or by its last chunk. | `mv` keeps times, and a fine-tune may leave the last tensors alone. |
| `untag` deletes the tag's file. | A request that lands late would remove a later tag. |
| Delete uploads unasked. | An upload may be the only copy too. |

## What it cannot prevent

A request to delete that is delayed for over half an hour, in a frozen process or on the network, may land after the same version has been published again.

## A separate review

| what broke | now |
| --- | --- |
| `--delete-files` took a hub cache's blob that an unpublished snapshot shared. | What a link leads to stays. A search of the store for other links would still miss a plain file that a fine-tune borrows. |
| It took the tokenizer from a folder whose weights had been converted, since what was left matched. | The largest file must be there, and goes last, so a killed run is still finished. |
| After one `gc` under umask 077, no other user could publish. | Announcements are readable by all who can enter `.chainload/`. |
| A nightly job's version, an adapter or a compile cache was freed unless its lease happened to be seen.* | A load within the grace restores it. So does a follower that serves it. |
| A stopped agent's readers did not count, and only the second of two surveys had to be whole.* | Both keep anything from being freed. |
| A version that had just been retired could not be tagged until `gc` ended, or for an hour after a kill.* | Only deletions are announced. |
| A half-freed version was called restored, and `--grace 7` meant seconds.* | Both are errors. |

\* Found by reading.

Three publishers, with packs, bases, tags and old folders published again, ran beside two `gc`s with a grace of 1 s that were killed at random.
In a directory, 1,460 versions were published, 1,054 freed and 139 runs killed; all 329 tagged versions then loaded rightly through an agent. On an S3 mock it was 112, 79, 32 and 28.
Uploads, flat folders, a store made by 0.2.0, a part's lease, and a chain of differences with a freed step also held.

**The warning.** A head that sees a retired record tells those who fetch from it, and they tell the next. Eight cold nodes all warned, and one had read the record.
Sending the word with the manifest would have put the record's read before every load. Telling the whole fleet would take a call from each head to each node.

Left as they are:

- Of two `gc`s, one may fail on a file that the other has just deleted. One could also call a version restored that the other was freeing, until restoring took a publisher's precautions.
- A tag's history lacks what 0.2.0 had set, once the tag has moved. 0.2.0 takes a removed tag for a damaged one.

## Two losses that were closed later

**A version in rare use.** `gc` went by `history`, which tells eight loads of a name and keeps 128. Raising those would only have moved the loss. Each agent now keeps the last use of 32,768 versions, and is asked by digest, so the answer is small.
What it has forgotten, or lost with a damaged file, counts as used at that moment. A use also counts against retiring, and any use since the retirement counts against freeing, however late `gc` runs.

**A load that began during the hashing.** `gc` now hashes all that it may delete, asks the fleet again, plans again, and only then deletes. Asking before each version's turn would not do, since an earlier one may share its files.
A load that begins in the deletion itself is like one that begins after it. To withdraw the record first, and then ask, would fail such a load just the same.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**Stores, versions and tags**

```text
.chainload/versions/NAME@DIGEST.HASH   a note of one such folder, in case two publishers race for the record
.chainload/versions/NAME@DIGEST.KIND-* a confirmation: when the version was published or restored
.chainload/versions/NAME@DIGEST.MARK-* gc has closed or freed the version
```

**Removing old versions**

- one of the three newest of its name, by when it was first published or by when it was last. So to publish an old step again, as when you archive it, keeps that step and displaces no later one.
- loaded, prefetched or pinned within the grace. Agents keep each version's last use in their state folders. If one ends with a use that it has not written, every version stays for one more grace.

Agents also copy their uses to the registry, within three seconds, and renew those of leases and pins every ten minutes. What the registry has missed is copied once it answers, even after a restart. So what a node last reported stays for a whole grace, though the node has vanished or been wiped.
A registry that is new or emptied frees nothing for one grace, counted from the first `gc` that asks it. So does one that was restored from a backup, once an agent misses its last copy.

1. It **retires** the rest. A retired version still loads. `versions` marks it, and `run` and `prefetch` warn if the fleet has just read it from storage. A load from caches alone, or by a difference, gives no warning.
2. A run seven days later, or after `--grace`, **frees** a retired version that is still not needed. It is then no longer published, and its pack and differences are deleted. Its record and manifest stay, about 8 kB for each GB of the model. Nodes that hold it still serve it.

`publish` notes both the URL that it was given and that of the exact commit or digest, and `gc --dry-run` names all that keep a version.

**In doubt**

| doubt | `gc` exits with an error, and | remedy |
| --- | --- | --- |
| etcd is down. Or a registered agent is silent, or cannot vouch for its pins or tiers. With a `--grace` under 30 minutes, so is one that has left within ten. | only keeps and restores | Mend it, or stop its agent. In a large fleet, give `--at-least 99%`. |
| The agent has no registry, so other servers may use the store unseen. | only keeps and restores | Give the agents a registry. If this is the only server, give `--single-agent`: its own record of uses is then the only one. |
| A listing fails, a tag or a record is damaged, or a tag names no published version. | changes nothing | Set the tag again, or `untag` it. Publishing a version again mends its record. |

**A version's files**

| published | when the version is freed |
| --- | --- |
| by a copy into `chainload-uploads/` | The copy is deleted, unless another version has a file in its folder. It may be the only one, so the version stays retired until a run has `--delete-files`. |

A folder is listed only if it holds nothing but the version's files. Otherwise those files are, except any whose size has changed or that was written after the last `publish`.
The list leaves out the store's root, links, and any folder that contains or lies inside a remaining version's folder, or holds the target of its links.

**Beside other commands**

`gc` first **closes** a version, so that the store no longer offers it, and then asks the fleet again. A load or a pin that began before that restores the version.
One that begins later fails with "not published", unless the fleet holds a copy. Only after that answer does `gc` mark the version freed and delete anything, so a version is kept whole or freed whole.
If `gc` is killed in between, the version stays closed until the next run, or until you publish it again.
If one of those fails just as another run marks the version freed, its files are deleted an hour later.

`gc` may be killed at any time, and the next run finishes its work. A `publish` or `tag` that needs something which `gc` is deleting fails, and says so. Repeat it once `gc` has ended,
or an hour after `gc` was killed or warned that a deletion may yet land. Others are not held up, unless the store is full.
In a directory with no bytes or inodes left, `gc` still frees what is due. To retire a version takes room for one small file.

A request of `gc` that lands late, by however long, undoes no `publish`. At worst it deletes a new pack or difference, and loads then read the files.
For the same reason `publish` refuses for good the folder of an upload that a killed `gc` was about to delete. Publish a copy of it.
