# B403. A `tag` that stalls for a whole grace names a freed version
Status: open

**Found by** a model, by adding uploads, links, restores and `gc` to the seeded test of orders: 2 seeds of 200.

**How it shows.** `tag` checks its version, and is then held up while one `gc` retires that version and another frees it. Its move lands, and lookups give the freed version, whose loads fail with 66.
The command then takes its move back, and fails. The history keeps both moves. If it is killed between the two, the tag stays so until it is set again.

**Cause.** A request cannot be recalled, and `gc` does not look for moves that are on their way.

**Not tried.** `tag` could check its version once it has taken its number, and `gc` could pass over every taken number that has no move before it frees. `gc` would then write tags, which takes further rights, and the undoing of moves could go.

**Test.** `a_tag_that_is_held_up_for_a_whole_grace_never_names_a_freed_version`, which is expected to fail. The seeded test does not ask for one order in a race in which a move lands on a freed version.
