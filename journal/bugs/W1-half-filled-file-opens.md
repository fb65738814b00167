# W1. A half-filled file opened, and read as zeros
Status: fixed

**How it showed.** An early reader that was root, or the agent's user, resolved the path of `config.json` and opened the weights beside it.
So did a running reader whose file was being fetched again.

**Found by** the first reviews, of fe1f93d.

**Cause.** A file was filled under its real name, at its full size, and only its mode hid it.

**Fix.** A file is filled as `filling/N`, and renamed into `model/` once it is verified. It is moved out again when a chunk is found rotten
or its size is wrong. Meanwhile a link that leads nowhere has its name, so that a listing is complete and opening fails. A file that root
has given away stays until a load fetches it again, or the scrub would take a sound model from its reader. Half-filled files that an older
agent left are moved out at start.
One that root has cut short is fetched into a new file, since regrowing it would show zeros to whoever has it open.

**Test.** `crates/cache/src/tests/unfinished.rs::*`,
`crates/cli/tests/cluster/local/ownership.rs::a_reader_keeps_the_files_that_it_has_given_away_through_a_scrub_and_a_restart`, which fail
without the fix.

**Cost.** The layout of a memory tier has changed: an older agent fetches half-filled files again, and leaves ours in `filling/` until it evicts the
version. A running reader cannot open a file in
which rot was found until that is mended (W1a). Each file takes a rename and two more watches.
That is about 0.1 ms: a cold load of 5,000 tiny files took 0.9 to 1.3 s, against 0.55 to 0.65, on a busy machine.

**Review.** Right bytes in some 740 rounds of random writes, mappings, cuts, links, renames, `chown` and restarts on the real binary, and in
upgrades from the old binary and back under early and live readers, in one tier and in two. Found W1a. The tests changed for the new layout
(`tampering`, `rot`, `early`, `pressure`) are as strict.
