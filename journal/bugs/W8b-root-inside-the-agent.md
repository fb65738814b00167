# W8b. Root could change a filling file unseen, through the agent's descriptor in `/proc`
Status: fixed

**How it showed.** Root cut such a file through `/proc/AGENT/fd/N`, and gave it its size back before the agent's next write. Later readers got zeros.
They also got what root wrote through a mapping that it closed together with the agent, and a cut through a handle that it had kept on that descriptor.

**Cause.** The kernel's events do not say who wrote, the agent is writing too, and two like events in a row are reported as one.

**Fix.** Nothing rests on telling two like events apart.
- A file with large chunks, or one that is opened again, is written only through a mapping. That raises no event, so every write or cut that is heard is another's.
- A new file of small chunks has a witness: its last byte so far that is not zero. Any cut that loses something loses that. It is read when a later one relieves it, and at the close,
  by when the watch hears of cuts.
- The agent opens each file by a name of its own, `opening/N`, and an opening through `/proc` is reported under that name. A write lease, taken for an instant, shows that nobody came before the watch.
- The look for a writer comes after the agent has stamped the file, since a link that is made during the stamp goes unheard.

Root that rewrites the agent's own memory, or its program, is running another agent. No check in this one can survive that, and security.md does not claim it.

**Test.** In `crates/cache/src/tests/mishaps.rs`: `so_is_one_that_root_at_once_gives_its_size_back`, `a_file_that_is_cut_through_a_handle_that_outlasts_the_agents_descriptor_is_fetched_again`
and `a_writer_that_comes_through_proc_is_noticed_though_it_closes_together_with_the_agent`. Each fails without the fix. The last point has no test: its window is a few microseconds.
On a real agent, cuts and racing mappings through `/proc` gave wrong bytes in 31 loads of 94 before, and in none of 103 now. One load of each
failed, and blamed storage, since root kept writing into a chunk as that was read.

**Cost.** Ten more system calls for each file, of 92 in a load from storage, and none more for each chunk. For 9,000 files of 53 kB on a busy machine, the kernel's time rose
from 2.54 to 2.63 s (medians of 7, which ranged from 2.2 to 3.0): about 10 µs a file, or 0.5% of what the nightly restart spends on one. That restart was not run again.
A file that is opened again while a peer is reading it is hashed once more. Before Linux 5.14, every chunk is copied once more. `Device::allocate` is told the chunks' size.

**Review.** Loads, early loads and killed agents gave the right bytes on tmpfs with and without huge pages, ramfs, ext4, btrfs and overlayfs, and with leases refused. Root opened filling files 250,000 times through `/proc`: the agent lived, 15 loads of 15 were right, and the slowest open took 7 ms. Another person cut a file of small chunks, many of them zeros, through `/proc` in each of 60 loads from a peer, and gave it its size back. Every reader got the right bytes. The unwrapped test has its old case and 31 more. After 38 cuts, racing mappings and deletions, every later reader got the right bytes. But 6 of the 19 loads that root kept writing into failed with 65, and blamed storage: [W8c](W8c-storage-blamed-for-roots-write.md).
