# P304. The bucket starved parts, and some reads passed it
Status: fixed

**Found by** a separate test of [the bucket](../one-bucket.md), by a model, before any release.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Under a cap, one `--only` part got no byte until another had ended. | The same domain always bought first, and then the lowest chunks. | Readers and slices take turns. | `parts_take_turns_at_a_cap` |
| A part of a version with over 1,000 files read four times the cap. | Neighbouring files shared their mean price, and the part had only the large ones. | Prices are exact up to 8,000 files, and never too low. | `lengths_are_exact_for_few_files_and_never_too_short_for_many` |
| A store that broke off its answers gave 1.7 times the cap. | The next try was free. | A read that fails while bytes are coming counts as read, so its next grant is paid for. | None in the repository. |
