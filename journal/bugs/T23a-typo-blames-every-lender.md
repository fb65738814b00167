# T23a. One mistyped name made every idle agent report failing storage
Status: fixed

**How it showed.** After one `run` of a real digest under a wrong name, `storage_failing` was 1 on all of 30 healthy agents, for 15 minutes.
**Found by** a separate review that reviewed the network code, on real processes.
**Cause.** Every idle agent is asked to lend, finds no record of that name, and took that for a mirror that lacks a real version.
**Fix.** Such a lender looks for the version's manifest, which has no name. If its store has that, it only logs the name. It stands down as before.
**Test.** `crates/cli/tests/cluster/storage_trouble.rs::a_mistyped_name_is_not_blamed_on_the_storage_of_lenders`, which fails without the fix. The next test there shows that a mirror which lacks the version is still reported.
**Cost.** A read of one byte for each errand whose record is missing. A mirror that has the manifest and not the record is reported only once its own node loads. The node on which the name was typed still reports missing files.
**Review,** by a separate review. With six real agents, a mistyped name set `storage_failing` only on the node where it was typed, and a load under the right name cleared it. Before the fix all six reported it, and five still did after that load.

**What it left.** Promise 34 holds: a mirror that lacks a record is reported once its node has met that. Until then it looks just like a mistyped name. The node that was given such a name truly lacks that record.
