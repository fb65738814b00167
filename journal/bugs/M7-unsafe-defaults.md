# M7. Five defaults are unsafe
Status: fixed

**Found by** a separate test of the manual, by a model.

**How it showed.** An exported `CHAINLOAD_SELECT` narrows `evict --fleet` in silence. `gc` without `--delete-files` forgets our own uploads. `--base` fails a `publish` that succeeded, and prints no version. `run` replaces the `{}` of a JSON argument. The quickstart's `--include` drops a chat template.

**Cause.** Each is covered only by a sentence in the manual, or by nothing.

**Fix.** `--fleet` is refused beside the variable. `gc` leaves an upload retired until its files go. `publish` prints the version before `--base` or `--pack` can fail.
`run` refuses a JSON object that a path in place of `{}` would break; leaving the braces alone would break promise 128, which has them replaced in every word. The quickstart takes `.jinja` files too.

**Test.** `test_an_exported_selector_does_not_narrow_the_whole_fleet`, `an_upload_stays_known_until_its_files_go`, `test_a_base_whose_files_have_gone_hides_no_published_version` and `test_run_puts_no_path_in_place_of_an_empty_json_object`. The quickstart's pattern has none.
