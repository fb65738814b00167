# E164. `run` did not treat all its names alike
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. `run m:prod --with d=m:prod` could get two versions. A model of `--with` started without the files that `CHAINLOAD_INCLUDE` asked for. And once an upgrade had replaced the binary, a second model's download failed with 1.

**Cause.** Each name was looked up by itself, only the first was checked, and children were started by the binary's old path.

**Fix.** A name that is given twice is looked up once, every model is checked, and a replaced binary is started through `/proc`.

**Test.** `python/tests/sources/test_first_run.py`: `test_a_name_that_is_given_twice_is_looked_up_once`, `test_a_later_run_does_not_start_without_the_files_that_it_asks_for` and `test_a_run_outlasts_an_upgrade_of_its_file`.

**Cost.** None.
