# E210. A second save beside a model is not seen
Status: fixed

**How it showed.** Found by a separate test of this release's fixes. Two commands under `run hf://…` each saved a file of one name beside the model, by a rename. Every later program read the first. `run` warned, and exited with 0.

**Cause.** When a command ended, the user's cache got what it had saved, but nothing there was replaced.

**Fix.** A saved file takes the place of an older one, as it would without `run`, in two cases. The older one has not changed since before the hook listed it, so the command had a link to it and removed that.
Or it has another name, as an earlier command's save has, so nothing is lost. Change times decide, since no program can set them.

A file that the command was never shown, and that has no other name, still stays. `run` then warns, and both files are kept.

**Tests.** In `python/tests/sources/test_by_name.py`: `test_a_second_save_replaces_the_first`, `test_the_later_save_stays_whichever_command_ends_last` and `test_a_save_spares_a_file_that_the_command_was_never_shown`.

**Cost.** None.
