# F191. On a busy disk, a node that is pinning counts as not answering
Status: fixed

**Found by** `large_fleets::a_share_excuses_a_frozen_node_and_still_names_it`, which once named two silent nodes where one was frozen.

**Cause.** Busy cores did not repeat it in 146 runs. Slow syncs did: with one in three taking 2.5 s, 8 runs of 10 failed in that way.
Each write of the list of pins, and of each spare, synced every folder up to the root. A fleet `pin` writes them about three times, and has 25 s.

**Fix.** An agent syncs the folders above a file when it first writes it, and again after a failure or in a new folder.
A disk tier's stamp still syncs those above it each time.

**Test.** `pin_list::a_later_write_of_the_list_syncs_only_its_own_folder`.

**Cost.** None. A disk that is slow enough still makes a node miss the 25 s, and the command then exits with 74: with those slow syncs, in 2 runs of 10.
