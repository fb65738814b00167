# W2. Under `--early`, vLLM without the plug-in, and transformers, answered from the wrong model
Status: fixed

**How it showed.** vLLM left out a late projection, or guessed a dtype. transformers loaded an old `.bin` because the safetensors
file was late. Each exited with 0.

**Found by** the first reviews, of fe1f93d.

**Cause.** A file that has not arrived fails `stat`, and these engines then go on with something else. Only vLLM's plug-in hook
cured that.

**Fix.** The cure now starts with Python itself: from a `.pth` file in the wheel, and from a `sitecustomize` that `run` writes and
puts on `PYTHONPATH`, with its own copy of the code. If the load fails, a wait outlasts `run`'s SIGKILL before it raises, since
engines swallow errors. Native engines, and a Python that is cut off from both ways in, are still exposed: see W2a.

**Test.** `python/tests/test_patience.py::test_every_way_of_asking_sees_a_late_file_without_our_package` and its neighbours, which
fail without the fix. `test_wheel.py` covers the `.pth` file.

**Cost.** While weights are due, each Python process starts some tens of milliseconds later, and a failed `stat` or a listing also
resolves its path. `run` leaves 30 kB in `chainload-python`, under `/run`, `~/.cache` or `/tmp`. A Python before 3.10 waits for all the weights,
and so does a `run` that has nowhere to write.

**Review.** Tried Python 2.7, 3.6 and 3.9 to 3.13, Debian's own `sitecustomize`, a squatted folder, and CPython's tests of its
file modules under the stand-ins; one fails, as `pydoc` no longer calls `os.stat` a built-in. Found W2b, W2c and W2d. The changed
tests are as strict: `test_early_kills.py` turns the waiting off so as to see the bare directory, `test_wheel.py` only gained a
check, and the engines' test demands a wait and success in place of an error.
