# N404. A version of one chunk waited for its slow reader, beside an idle rack
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Two racks loaded an adapter. When a node that read 50 kB/s drew its only chunk, all waited 80 s, though the others had just read another model at full speed.

**Cause.** A hedge goes to a domain that has been quicker at this version, and nobody else had had anything of it to read.

**Fix.** The agent remembers what its last read got, of any version. A head that has read nothing reports that, but no less than a second a chunk, so the late read has 4 s. The simulator's worst is 5.7 s, from 85.

**Cost.** If that version lies where every read takes over 4 s, it is hedged in vain, within the usual budget. In a fleet of one rack the wait remains: see [P23](P23-slow-reader-of-storage.md).

**Test.** `the_slow_reader_of_a_single_chunk_holds_up_no_other_rack`, in `testing/sim/tests/sim/slow_readers.rs`.
