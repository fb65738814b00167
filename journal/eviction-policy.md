# Which version to evict

A node holds a handful of versions, and a miss costs up to a minute of its link. The policy only orders the
candidates; leases, pins and caps are enforced beneath it, in `plan.rs` and `ledger.rs`.

Three policies were built (all in `src/policy` at 6845701) and run on the real cache, with 4 KiB standing for
a gigabyte: 2,000 GB of memory, no disk, models of 70 to 640 GB, 600 loads, five seeds. Bytes are counted. **Waits are
modelled**: a load arrives every 20 s and misses take turns on a 12.5 GB/s link.

    cargo run --release -p chainload-cache --example policies

- **LRU.**
- **Frequency**: fewest loads, with counts halved every 64 loads.
- **Reuse gap**: replaced versions first, then the longest average gap between loads (or age, if that is
  longer). Among equals the latest arrival goes. It remembers evicted versions.

Terabytes moved and the slowest wait in seconds, as the mean over seeds, with the worst seed in brackets:

| workload | LRU | frequency | reuse gap | LRU wait | frequency wait | reuse gap wait |
| --- | --: | --: | --: | --: | --: | --: |
| skewed (Zipf, 20 models) | 88 (98) | **72** (82) | 75 (84) | 144 (186) | 123 (162) | **113** (137) |
| skewed, popularity shifting | 92 (109) | 91 (106) | **88** (102) | 170 (237) | 158 (226) | **135** (175) |
| rollouts, with rollbacks | 38 (62) | 58 (81) | **32** (55) | 75 (116) | 113 (193) | **69** (138) |
| scan of 7 where 6 fit | 188 (190) | 188 (190) | **33** (34) | 2,783 (2,936) | 2,783 (2,936) | **26** (26) |
| bursts (made to suit LRU) | **15** (18) | 27 (38) | 18 (24) | **57** (82) | 156 (294) | 64 (82) |

Reuse gap ships. It is the only one that survives the scan, where the other two miss on every load and the modelled link
never catches up. It is not best everywhere: it moves 4% more than frequency under steady popularity and 20% more
than LRU in bursts, and its worst rollout seed waited longer than LRU's. Frequency does worst on rollouts, as
expected of a policy that favours yesterday's version. The losers now live beside the example, so that the table can be
made again.

Reuse gap was not tuned: these are the figures of its first version. Its history is not saved, so after a restart it
begins from the order in which versions were loaded.
