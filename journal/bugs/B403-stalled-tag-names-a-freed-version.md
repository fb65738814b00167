# B403. A `tag` that stalls for a whole grace names a freed version
Status: fixed

**Found by** a model, by adding uploads, links, restores and `gc` to the seeded test of orders: 2 seeds of 200.

**How it showed.** `tag` checks its version, and is then held up while one `gc` retires that version and another frees it. Its move lands, and lookups give the freed version, whose loads fail with 66.
The command then takes its move back, and fails. The history keeps both moves. If it is killed between the two, the tag stays so until it is set again.

**Cause.** A request cannot be recalled, and `gc` did not look for moves that are on their way.

**Fix.** Once `tag` has won its number, it writes a file whose name has that number and the start of the digest. Only then does it check its version, and write the move.
`gc` finds such files in the listing that it makes anyway, and frees no version whose move may yet land: one with no move at or above its number. So either `gc` sees the announcement, or `tag` sees the retirement.
A move that only repeats the last one, to overrule a rival, is announced too. It is written only if the tag still names that version afterwards. The taking back of moves is deleted.

| option | verdict |
| --- | --- |
| `gc` passes over every number that has no move | Not built. It would need the right to write tags, and a tag with no move yet has nothing to repeat. |
| `gc` frees nothing of a name while one of its tags has such a number | Not built. One killed `tag` would keep every later version. |
| The digest in the mark that takes the number | A loser's late request can overwrite that. |
| **A file of its own, written by the winner** | Chosen. |

**Cost.** A move takes one more write, one more read and one more file. A `tag` that dies between the two writes keeps its one version retired until that tag is set again, and `gc` says so. 0.4.0's `gc` heeds no announcement.

A URL's moves are not announced. A lookup of a URL reads the version's record, and so never gives a freed one. After such a stall `publish` exits with 74, and must be repeated.

**Test.** `a_tag_that_is_held_up_for_a_whole_grace_never_names_a_freed_version`, now at each of its writes. `nor_does_one_that_only_repeats_the_last_move_to_overrule_a_rival` fails without the second look.
`a_killed_tag_keeps_only_its_version_and_only_until_the_tag_is_set`. The seeded test of orders excuses no race any more, and passed 200 seeds.
