# B152. Somebody's first `run` broke a name that servers had pinned
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. A fleet ran `hf://org/m@COMMIT`, published under another name with `--exclude`. After a plain `run hf://org/m`, each start exited with 2.

**Cause.** A first use published the commit again with other files, so its URL stood for two versions.

**Fix.** With `--once`, a commit that has been published under the same name is taken as it is. Under another, it is published anew, and its URL stays as it was.

**The first fix bred a bug,** which a separate test found. It took any name's version, so `run` got a copy with only a tokenizer.

**Test.** `python/tests/sources/test_first_run.py`, `test_a_first_run_leaves_a_commits_url_as_it_was`.

**Cost.** Each name downloads its own copy.
