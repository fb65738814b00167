# A tag's moves fall in one order

**The problem.** A writer took a number and wrote its move, and the highest move won. That orders plain moves, but no writer knew what its move would follow, since a rival's could still be on its way.
So taking a failed move back undid a rival's ([B101](bugs/B101-failed-tag-undoes-a-confirmed-one.md)), `tag --back` skipped one ([B102](bugs/B102-tag-back-skips-a-move.md)), and a paused download set a name back ([B105](bugs/B105-paused-download-sets-a-name-back.md)).

The options were weighed on paper, and only the last was built.

| option | why |
| --- | --- |
| An undo names the move that it voids | It mends only the first. A rival that has found the tag where it wanted it is still undone. |
| A move with a condition is void if another lands below it | A request that is hours late would undo a confirmed rollback. |
| Wait for every taken number | A killed command would stop all rollbacks. |
| Fill each gap by a write that must create its file | Exact, with no waiting. But some buckets ignore conditions, and NFS and FUSE each lack one way to rename without replacing, so it would be a second protocol beside one of the others. |
| Only moves with a condition fence | Plain races would stay as they were. But a move that is passed over and lands late changes the history, and so what an earlier `--back` should have done. |
| **Every writer fences the gaps below its number, and reads them again** | Chosen. It needs only `GET` and `PUT`, and tags and URLs share it (`store/src/moves/change.rs`). |

A writer whose move has been passed over makes it again. So a `tag` that is paused at its move, while another is confirmed, now comes second, as it always did if paused a moment earlier. A killed one's request still changes nothing.

**Wrong guess.** At first readers refused a fenced last move, since a rival might yet hide it. That needs two commands to die at the right moments, which seemed rare enough. A separate test showed it within the hour ([B113](bugs/B113-two-killed-tags-take-the-tag-down.md)).
They now wait until the fence is 5 s old, and then take the move. To take the one before it would disagree with the next writer. What is left is [B116](bugs/B116-history-lacks-a-killed-move.md).

**Formats.** A fence is a new file, which 0.4.0 ignores. A move back says that it undoes move 0, which never exists, so 0.4.0 reads it and computes the same hash. Beside a writer of 0.4.0, which neither fences nor repeats, moves are ordered only as they were.

**Cost.** A lookup makes one more read if the head is behind. A move reads the last one before it takes a number, and makes one write for each gap.

**The test.** `crates/store/tests/store/gc/tag_orders.rs` lets twelve commands race, three at a time and a few requests each, while requests are denied, land late or end a killed command. It searches for one order that gives every answer and the final history.
Without the fences and the repeats, it fails at seeds 26 and 38 of its 40. With 160 seeds it found one fault: a repeated `tag` that was denied the last move wrote a plain one, after which a second `--back` went forward. That now goes by the move that first led to the version.

A second draw adds uploads, links, restores and `gc`, and checks at every turn that each version that is not freed loads. In 200 seeds it found no loss, and two wrong answers: [B403](bugs/B403-stalled-tag-names-a-freed-version.md) and [B404](bugs/B404-untag-names-an-earlier-version.md).
