# E507. A file that our copy left out is given in another folder than the rest
Status: open

**Found by** a separate test of the clients, by a model. 0.4.0 does not have it.

**How it shows.** A command fetches `model.onnx`, which our copy has, and `model.onnx_data`, which it left out, each by `hf_hub_download`. The second is not beside the first, so the model fails to load.

**Cause.** The client downloads it into the user's cache, and the hook gives that path.

**Tried, and undone.** The hook gave a link in our folder instead. A separate test, by a model, found three faults. A save over that path did not reach the user's cache, as in [E210](E210-second-save-is-not-seen.md).
The path died with the command. And a stale link hid a user's edit. Those are wrong answers, and this bug is a loud failure.

**Tests.** The second half of `test_what_is_saved_or_fetched_is_found_by_name_in_one_folder` is expected to fail. `test_a_fetched_file_can_be_saved_over_and_a_running_command_sees_an_edit` guards the undoing.
