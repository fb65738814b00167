# W2i. After `open(early=True)`, some workers took a late file for an absent one
Status: fixed

**How it showed.** `isfile` said no in a `multiprocessing` pool that was made before the opening, and in a later one whose fork server was.
So it did in a worker that had our package only on its path.

**Cause.** [W2b](W2b-opening-early-hides-late-files.md) tells workers through the environment, which an older process never sees. Only the `.pth` file read it, and Python runs that only from an installation.

**Fix.** If the process has `multiprocessing` workers or a fork server already, `open` warns and waits for all the weights. Importing the package now does what the `.pth` file does.
An older process of any other kind is part of [W2a](W2a-native-engines-take-late-for-absent.md).

**Test.** `python/tests/test_processes.py::test_workers_from_before_an_early_opening_never_miss_a_file` and
`test_a_worker_that_imports_the_package_without_installing_it_sees_a_late_file`, which fail without the fix.

**Cost.** Such a process no longer starts early, even if its workers never touch the model. It can open the version first, or use `run --early`.

**Review.** Each test failed with its half of the fix reverted. Run against a real agent: an executor that was idle or had worked, a manager's pool, a forked child, a second version, opening twice or again,
and a timeout during the wait. All held, but an empty variable broke the import: [W2m](W2m-emptied-variable-breaks-import.md). An older `subprocess` that is sent the `Model`, and the parent of a worker that opens one, still miss late files, as W2a says.

**What it left.** Nothing. [The gate](../gate.md) shows a late file to every process.
