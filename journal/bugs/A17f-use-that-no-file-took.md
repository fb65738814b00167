# A17f. `gc` lost a use to a read-only disk, or to a node's new name
Status: fixed

**Found by** a separate test of the operators' tools, by a model.

**How it showed.** `gc` deleted a checkpoint 1 s after its load. Either the state's disk was read-only until the agent restarted, or the node came back with a new name and a new disk tier.

**Cause.** The seal of [A17e](A17e-gap-in-the-record-of-uses.md) went by one symptom, that every writer was late. A write that failed at once counted as done. And an agent read only the files of its present name, and passed over a damaged one.

**Fix.** One rule: a node vouches for its uses only for the time in which it can show that it lost none.

- The seal is whole only while a file of the agent's own has every use. Each use breaks it, and the write mends it. A write that fails is repeated each second, with one warning.
- A broken seal is `SOCKET.gap`, so it counts even where there is no record yet.
- An agent joins every record in both folders, since that can only keep more. One that cannot be read may have had any use until its date. Those that differ from its own in more than one of socket, machine and name get half a second in each folder.
- Its own files are synced, apart from the writes. No test cuts the power.

**Test.** `test_a_node_vouches_for_its_uses_just_if_it_lost_none` has each file sound, failing or hung, then a stop or a kill, then a reboot under a new name. An idle version must still be freed if one file was sound. Also `test_a_record_that_a_power_cut_has_emptied_may_have_had_any_use`.

**Cost.** If an agent is killed between a use and its write, which is up to 0.1 s, `gc` keeps every version for one more grace. Each write has two syncs, which no load waits for.
