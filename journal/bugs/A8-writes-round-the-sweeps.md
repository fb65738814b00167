# A8. `publish --pack`, a paused `tag` and a paused `gc` went round the sweeps
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** Each left a confirmed version without its files.

**Cause.** Packing looked for no sweep, `tag` read the record only before its move, and `gc` wrote back a record that it had read long before.

**Fix.** A pack or a difference ends by restoring its version. `tag` reads the record again, and takes its move back if the version is lost. Each publish or restoring leaves a file that voids any retirement which does not list it.

**Test.** `a_retirement_that_is_written_over_a_later_confirmation_is_void`, `a_tag_that_is_paused_or_killed_while_gc_runs_names_nothing_that_is_freed`, and the property test in `gc/faults.rs`.

**Cost.** `tag` makes one more read, and `publish` three more listings and a write.
