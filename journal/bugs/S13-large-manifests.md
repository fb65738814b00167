# S13. Large manifests take gigabytes
Status: fixed

**How it showed.** Ten sparse files of 256 MiB took 2.2 GB of an agent whose tier was 50 MB.

**Found by** the first reviews, of fe1f93d.

**Cause.** Each manifest was bounded, and their sum was not.

**Fix.** All manifests that are being read, from storage or from peers, share two allowances. The first MiB of each is free, bytes
up to 16 MiB share 256 MiB, and the rest share 480 MiB. A sender is charged only for what has arrived. A read that finds no room
fails, and is tried again.

**Test.** `python/tests/sources/test_odd_stores.py::test_large_manifests_share_one_allowance_of_memory`, which fails without the
fix. It reads from a directory; the same buffer serves HTTP and peers.

**Cost.** A manifest over 1 MiB may be delayed, and read again, while many others are being read.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. A read that fails frees its share, so some read always ends. Two of the largest can delay any other over 16 MiB for as long as they last.
A peer that sent endless manifests to 12 loads at once took a real agent to 718 MB, which is the allowance, and all 12 loaded in 2 s. Sending manifests was not bounded: [S13a](S13a-manifests-for-a-peer.md).
