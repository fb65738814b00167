# E510. Two saves to the snapshot's path with an ending leave files of both
Status: fixed

**Found by** a separate test of the last mends, by a model. Undoing [E508](E508-next-command-lacks-a-sibling.md)'s fix bred it.

**Cause.** The user's cache got such a folder file by file, and passed over the names that it had.

**Fix.** If it has any of those names, it gets none of the files. They stay where they were saved, and `run` says where.

**Left.** A separate test found that a retry's whole save then stays out, behind a failed job's part. That is now under [E210](E210-second-save-is-not-seen.md), and is better than a mix.
Nothing is locked between the look and the links, so two commands that end together still mixed their files in 2 rounds of 24.

**Test.** `test_two_saves_beside_the_snapshot_are_not_mixed`.
