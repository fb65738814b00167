# E504. A file that a command has saved is not found by name until it ends
Status: fixed

**Found by** a separate test of the clients, by a model. No release has it.

**How it showed.** A command saved `chat_template.jinja` in the snapshot, and its tokenizer then silently took the old template.

**Cause.** For a single file that our copy lacks, the hook gave the client's answer. That knows only the user's cache.

**Fix.** The hook also looks at what the command has saved.

**Test.** The first half of `test_what_is_saved_or_fetched_is_found_by_name_in_one_folder`. The second is [E507](E507-fetched-file-is-in-another-folder.md).
