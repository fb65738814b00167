# A node holds part of a version

## The problem

A server of a replica that spans four needs about a third of the model. It was sent all of it, and refused if it had no room for that.
Choosing files serves a pipeline, but experts lie in every file, so those need ranges of bytes.

## What was built

**A part is an unfinished replica that is charged only for what was asked of it.** The cache could already hold, restart, serve and back up any set of chunks, for a cancelled load.
So the record's format has not changed, and all that 0.2.0 stored opens as it did. A claim names a part, and the whole version is the part that has every file.
One function, `Entry::growth`, says what a part still needs, whether that resumes a load or widens one.

**Each part's readers have a folder of their own,** with their leases, their gate and a link to each file. The whole version's folder is the replica's.

**A range has no path.** The agent passes a read-only descriptor, and the client hands out only the bytes that it asked for. The agent knows nothing of tensors.

**A lease keeps only its part's files.** The others are trimmed when a load would otherwise wait.

## Options that were dropped on paper

| option | why |
| --- | --- |
| A narrower layout, with a second format of the record, as [first planned](copies-never-move.md). | The layout would have had to change under running readers, and to narrow again after a cancelled load. Which tier an unwanted file would go to costs nothing to record. |
| A replica for each part. | Overlapping parts would not share their bytes. |
| A replica for each widening, with a part as a view of several. | The whole version, loaded after a part, would have had no one folder. |
| Hard links. | A second name is how the tracker knows of tampering, an immutable file takes none, and a withdrawn file would stay in reach. |
| A gate for every part, and no links. | A node with no gate could hold no part. |
| Relative links, which take no page. | They lead elsewhere once the folder is bound over its gate. So each link is charged a page. |
| Punching holes, to trim ranges. | A tensor may be mapped after its lease has ended, and would turn to zeros. |

## Wrong guesses

- **That eviction could stay as it was.** A reader that has leased the settings, and then asks for its experts, would wait for ever beside an old part in the same replica. Hence trimming.
- **That a part's key could be long.** With 32 digits the stable path's link passed 127 bytes, and took a page that nobody was charged for. The random test found that in its first case.
- **That the bound on a part's size would do as its charge.** It counts a huge page for each stray chunk of a cancelled load, so after a restart a tier was charged above its cap. The random test found that too, and the same of a disk's list of extents, which was counted twice.
- **That a trim could remove the path of every unfinished part.** An early reader's part is unfinished too. Random readers on real agents lost their paths in 6 of 559 runs.
- **That the crate would shrink.** Its sources, without `tests/`, grew by about 1,000 lines. Parts replaced no rule that could then be deleted.

## What was checked

These ran together with the chains' half, on a machine with a load of 50 to 90, and once unless a range is given.

| check | result |
| --- | --- |
| An outside check's `split-replicas`: 64 nodes, each with room for 41% of the version | 37.2 s cold, 0.1 s warm and 40.9 s with faults. The limits are 39, 1 and 43.5, and the whole version would need 102. |
| Its `tiers` | It kept every limit. |
| Its `early` | It kept every time, but read 1.107 copies beside crashes, where 1.1 is allowed. Alone, three times each, that phase read 1.07 to 1.10 copies, 1.08 to 1.25 without the chains' half, and 1.08 to 1.20 with 0.2.0. |
| Random files and ranges on six real agents with too little memory, under each kind of gate, with 81 kills | All 2,650 loads that were served were right, none was stuck, and `evict` left nothing. |
| A warm whole load of 20,000 files | The agent took 0.30 to 0.32 s, and 0.2.0 took 0.28 to 0.35. `run` took 0.5 s in all, where it took 0.3. The rest is the lease's last look, a `stat` for each file. |

For the release, `split-replicas` on three seeds, `tiers` and `early` ran once each, side by side on one machine of 32 cores. `split-replicas` took 37.4, 38.9 and 38.5 s cold, and
40.2, 39.7 and 41.2 s with faults. All kept their limits but `early`, whose latecomers served after 21.76 s where 21.5 is allowed.
That run kept no logs, and its cause is not known. The phase [has long been borderline](cost-of-the-fixes.md). In turn with 0.2.0, at a load of 100, it then took 21.01, 21.16 and 21.01 s,
against 20.81, 21.35 and 20.84. In those runs the first phase took 20.14 to 20.43 s, against 0.2.0's 19.87 to 19.99 and a limit of 20.6.

## A separate review

| what broke, on real agents | the mend |
| --- | --- |
| A peer's connection kept a trimmed file open, so a tier of 50 MB held 80 until that closed. By reading, and then in a test, its descriptor was also used for the next file of that name, so holes went out as chunks. The peer would have refused them. | A trim evicts the files that are open, as a removal does. They stay charged until they are closed. |
| While a server leased one small file, a prefetch waited for as long as that ran. Every server under `--split` has such a lease. | A prefetch trims too, but not what a newer rollout has staged. |
| One reader that was root wrote to a file, and so ended the others. | A partial copy's finished files are made immutable. Its folders are not, so it widens with no change of flags. |
| Of two rollouts of different parts, on a node with room for one, the older could win after a restart. The plan took them for one copy. | The plan counts the union of their chunks, and the older asks it before it takes any room. |

Clearing every flag whenever the copy widened was tried first. That left readers unprotected whenever another rank loaded, and put calls to the gate on the path of each new file.

These held:

- Random files, ranges, early starts, `--tier accel` and `evict`, on fleets of four agents with too little memory and disk, as root and not. One version was packed, and the other had a difference too.
  All 3,781 loads that were served were right, 1,015 of them before the mends, among 105 kills and 69 pauses. None was stuck, and `evict` left only the differences, which linger for a minute.
- A kill at each step of a trim, which is now a test.
- A pinned part through a reboot with no storage, and a spoilt source file outside the part.
- 0.2.0 listed a trimmed copy as partial, and completed it rightly.
- Nothing took a part for the whole: not the version's path, `ls --fleet` or `prefetch`.

## A rollback under a part's reader

0.2.0 did not see a part's lease, and evicted the files of a running reader. It does follow `heir-of-` links, so the replica's folder now has one for each part, which we ourselves skip.

That alone was worse. The real 0.2.0 took the leased copy for a damaged one and completed it, to 16 MB in a tier of 10. So while a copy has parts and is not whole, its record has another name.
0.2.0 keeps a copy with no record until its leases end, and charges what it measures. Marking the record's contents would have needed a second write that a crash could tear.

## Holes, for a program on the socket

`open` gave any client a descriptor of the file, holes and all. The protocol now has `read` instead, which sends the bytes of a range and refuses any other.

| option | outcome |
| --- | --- |
| **Bytes through the socket** | Built, for other programs. |
| The same for our two clients, or a sealed `memfd` for each range | Weighed. A rank's part would be in memory twice, and overlapping parts would share nothing. |
| A file in the gate that fails on holes | Weighed. Passthrough is for whole files, plain FUSE reads cost 1 s a GiB, and not every node has a gate. |

So our clients still get the descriptor, by a private request, `_map_with_holes`, and confine it themselves. A program that copies that request from our source can read holes.

## What is left

- Ranges, and a part's links, are not made immutable. A change by root ends their readers, as on a node that cannot set the flag.
- Old ranges stay in a file for as long as any part uses that file. On a tight node, ranks should ask for their union at once, which trims them first.
- By reading: the disk takes all that memory holds of a version or none, so a disk that is smaller than memory may lack the part in use. `status` says so.
- By reading: parts of one copy take turns to restore from disk, and a part that is rebuilt fetches the whole version's difference.
- A lease's last look covers its files. A write to a range is found only by the agent, within a second.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/parts.md) leaves out.

**Loading part of a model**

- In a pattern, `*` crosses folders, and one that matches a folder covers all that is in it. On the command line and in `chainload.prefetch`, a comma separates two patterns, so write `?` for one in a name.
- A part has a path of its own, which is the same however its files were named. Patterns that match every file give the whole version, at its usual path.
- Its files are plain files, so the folder can be copied or mounted. Like a whole version, a part that is spread over both memory tiers needs [a gate](../docs/guides/first-token.md).

**Tensors and ranges**

Experts lie in every file, so a client can also ask for tensors, rows of them, or any ranges of bytes. It gets those, and an error for any other byte.
Such a file is not in the folder, since the rest of it would read as zeros. The client gets its own copy of the ranges, so allow for that in its memory limit. The node fetches each chunk that a range touches, so small tensors need a small `publish --chunk-size`.
While it loads, a range reserves whole pages of 2 MiB. Leave room for that beside any other part that the same server has leased, or the load is refused. A Rust program whose leases end independently can queue instead, with `Client::for_others`.

```rust
let mut mine = client.tensors(&model, None)?;
mine.retain(|tensor| tensor.name.contains(".experts.3."));
let mut part = Selection { only: vec!["*.json".into()], ..Selection::default() };
mine.iter().for_each(|tensor| tensor.add_to(&mut part));
let lease = client.load(&model, &LoadOptions { part: Some(part), ..LoadOptions::default() }, |_| {})?;
let first = lease.tensor(&mine[0])?;
```

`TensorPlace::rows` narrows a tensor, and `Lease::read` gives bytes. A load with ranges never starts early. Other languages use [the socket](../docs/reference/socket-protocol.md#parts).

**On the node**

| when | what happens |
| --- | --- |
| Two parts overlap. | They share those bytes. The second fetches only the rest, and neither waits for the other's transfer. If the first one's tier has no room for the second, that may get a copy in the other tier. |
| The node has the whole version. | It serves any part with no transfer. A part's folder takes 5 KB for each file. |
| A reader or a prefetch needs room. | Files that no leased or loading part uses are evicted, even while the version's other files have readers. A file that a part has a range of stays as it is, with any ranges that earlier parts left in it. |
| The agent restarts, or the node reboots. | Readers keep their parts through the first. After the second, a part returns from the disk tier with no network. |
| You run `ls`. | The state is `part ready`, and each tier shows the bytes that it holds. In `--json`, `ready` is false, and `part_bytes` counts the parts that are in memory. |
| You run `pin` or `evict`. | It acts on all that the node holds of the version, and a pin also keeps the parts that come later. Only a lease keeps a part's path. |
| Root writes to a file. | Whole files are [made immutable](../docs/concepts/tiers.md#under-a-running-reader) before their reader can write to them. The part's folders are not. A change ends just the readers that have that file, range or folder. |
