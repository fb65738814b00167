# B40: NFS remembers what was absent
Status: fixed

Found by the first run on real NFS: three guests, Linux 6.12, NFS 4.2 with its default options.

- `resolve model:prod` exited with 66 on a machine that had asked before another machine's `tag` was confirmed.
- `run` exited with 66 for a version that had just been published, on a node that had asked for it too soon.
- `publish latest` refused a folder that another machine had just swapped in: "changed while it was being indexed".

A client trusts what it knows of a folder's names, the absent ones too, for 30 to 60 s. Listings were right all along, since opening a folder asks the server.
So `gc` kept a version that another machine had just tagged, and the manual's advice to mount with `acdirmax=0` was needless.

| option | verdict |
| --- | --- |
| Tell users to mount with `lookupcache=none` | The default must be right. |
| Ask the server only after a miss | A name that now leads to another file or folder is no miss. |
| **Ask about each folder on the way, before every lookup** | One `GETATTR` for each level of a path, on NFS only. Its cost on a real server was not measured. |

`store/src/backend/fresh.rs` does that. Folders above the store's root are not asked about.

The tests are in [test_nfs.py](../../testing/guests/test_nfs.py).
