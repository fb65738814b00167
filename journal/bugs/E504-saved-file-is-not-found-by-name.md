# E504. A file that a command has saved or fetched is not beside the model's others
Status: fixed

**Found by** a separate test of the clients, by a model. No release has it.

**How it showed.** A command saved `chat_template.jinja` in the snapshot, and its tokenizer then silently took the old template. And a file that our copy had left out came in another folder than ours, so `model.onnx` had no `model.onnx_data` beside it.

**Cause.** For a single file that our copy lacks, the hook gave the client's answer. That knows only the user's cache.

**Fix.** The hook also looks at what the command has saved, and gives what the client has found by its link in our folder.

**Test.** `test_what_is_saved_or_fetched_is_found_by_name_in_one_folder`.
