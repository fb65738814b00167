# N404. A version of one chunk waits for its slow reader, beside an idle rack
Status: open

**Found by** a separate test of the core, by a model.

**How it showed.** Two racks loaded an adapter. When a node that read 50 kB/s drew its only chunk, all waited 80 s, though the others had just read another model at full speed.

**Cause.** A hedge goes to a domain that has been quicker at this version, and nobody else had had anything of it to read.

**Tried, and undone.** The agent remembered what its last read got, of any version, and a head that had read nothing reported that. The simulator's worst went from 85 s to 5.7.
But a store that has become busy for everyone looks the same. A separate test of the fix loaded 16 adapters on six racks from such a store, with no fault: 2.3 copies in 37 s, against one in 17. That breaks promise 15, and is the commoner case.

Another attempt needs a rate that someone is getting now, or one budget for all versions. In a fleet of one rack no fix is possible: see [P23](P23-slow-reader-of-storage.md).

**Test.** `the_slow_reader_of_a_single_chunk_holds_up_no_other_rack`, in `testing/sim/tests/sim/slow_readers.rs`, is expected to fail.
