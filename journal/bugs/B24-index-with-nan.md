# B24. `publish` missed an absent shard if the index had `NaN`
Status: fixed

**Found by** a separate test of the store's tools, by a model, as a lead.

**How it showed.** It only warned that the index was "not in the format that its name gives", and checked none of the shards that it names. Only numbers in the shards' names could still show a gap.

**Cause.** Python writes and reads `NaN`, `Infinity` and `-Infinity`, which are not JSON.

**Fix.** Outside strings, those words are read as zero (`crates/store/src/checkpoint/claim.rs`). A safetensors header stays strict.

**Test.** `test_an_index_counts_though_it_has_a_number_that_only_python_writes`.

**Cost.** One copy of the index in memory.
