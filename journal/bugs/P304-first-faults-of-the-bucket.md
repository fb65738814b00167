# P304. The bucket starved parts, and some reads passed it
Status: fixed

**Found by** a separate test of [the bucket](../one-bucket.md), by a model, before any release.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Under a cap, one `--only` part got no byte until another had ended. | The same domain always bought first, and then the lowest chunks. | Readers and slices take turns. | `parts_take_turns_at_a_cap` |
| A part of a version with over 1,000 files read four times the cap. | Neighbouring files shared their mean price, and the part had only the large ones. | Prices are exact up to 8,000 files, and never too low. | `lengths_are_exact_for_few_files_and_never_too_short_for_many` |
| A store that broke off its answers gave 1.7 times the cap. | The next try was free. | A read that fails while bytes are coming counts as read, so its next grant is paid for. | None in the repository. On real agents it is now 3.7 MB/s under a cap of 4. |
| One slow reader stalled its version, which then got nothing beside one that filled the cap. | A stalled version always went last. | No order goes last for over 5 s. | `a_stalled_version_is_not_shut_out_by_one_that_fills_the_cap` |
| After an agent died, a load that waited long for the cap read unpaid, 1.5 times the cap. | Being told to wait gave no hope after a failure. | Under a cap it does. | `a_load_that_waits_for_the_cap_does_not_starve_because_an_agent_has_died` |
