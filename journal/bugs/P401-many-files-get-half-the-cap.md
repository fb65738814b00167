# P401. A version of over 16,384 mixed files got half of the cap
Status: fixed

**Found by** a model, on real processes: 17,000 files were read at 4.1 MB/s under a cap of 8.

**Cause.** The list of chunks' lengths was cut to 16,384 runs, and runs that were merged went by their longest.

**Fix.** The list is exact, with at most two runs for each file that a manifest may have. The merging is deleted. A planner that asks again waits longer each time. Those files are now read at 8.1 MB/s.

**Test.** `crates/chain/src/talk/sizes.rs::lengths_arrive_exact_for_any_number_of_files`.

**Cost.** Under a cap, that one message may have 4 MB, where it had 160 kB. The manifest of such a version is larger.
