# W8c. Root's write into an arriving chunk failed the load with 65, and cost the disk sound chunks
Status: fixed

**How it showed.** Root kept writing into a filling file. 5 loads of 6 from storage failed with 65, and said that storage had changed.
Each of 5 loads from disk dropped 3 to 12 sound chunks there as rotten, and then needed storage.

**Cause.** A large chunk is hashed where it lands, and a mismatch was held against its source.

**Fix.** Storage or the disk is read again, into a buffer of the agent's own, and is blamed only if that is wrong too. Since W8d, storage's second read is the one that is kept.

**Test.** `crates/cli/tests/cluster/local/accidents.rs::storage_is_not_blamed_for_what_root_writes_into_a_chunk_as_it_arrives`, which failed 4 times of 4 without the fix, and
`crates/cache/src/tests/scribbles.rs::the_disk_keeps_the_chunk_that_it_gave`, which fails without it. The same 12 loads on a real agent then all ended well, and dropped nothing.

**Cost.** A chunk that fails its checksum is read once more. A load goes on trying for as long as root writes. Peers were still blamed: [W8d](W8d-peer-blamed-for-roots-write.md).

**Review.** Both tests failed with the fix taken out. With storage gone, root wrote to, mapped and cut the files of six loads from disk: all were right, and the disk kept every chunk.
A file that had really changed in storage still gave 65. The separate review then changed the part for storage, with W8d.
