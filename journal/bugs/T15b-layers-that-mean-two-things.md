# T15b. `publish` chose in silence between two meanings of an OCI artifact, or left a file out
Status: fixed

**How it showed.** Each of these gave a version, with exit code 0. A layer's title and its `filepath` differed, and the title won, also for `--exclude`. A tar's entry had two names, of which
unpackers take different ones. A later layer put a folder in a file's place. A `checkpoint.tar` of zeros vanished. A config with a title, which ORAS takes for a file, was left out.
**Cause.** None of them was looked for.
**Fix.** The config is taken. The others are refused, as is an entry with two sizes.
**Test.** In `python/tests/sources/test_layers.py`, five more forms of `test_a_layer_that_would_be_unpacked_otherwise_is_refused`, `test_a_file_whose_labels_give_it_two_names_is_refused`
and `test_a_config_that_is_named_as_a_file_is_taken_as_oras_takes_it`, which fail without the fix.
**Cost.** An artifact whose config has a title gives another version than it did.

**Review.** A separate review published honest archives from GNU tar in four formats, and from Python with PAX names and sizes, each beside an empty layer. None was refused. The tests fail with the fix undone. A third review added the form with two sizes, which fails without that check.
