# W19. Two versions' files have one date, so `rsync` keeps the old weights
Status: fixed

**Found by** a separate test, by a model.

**How it showed.** Two steps of one model have files of equal names and sizes, and all were dated the start of 2000. `rsync` copied nothing and exited with 0.

**Fix.** The date is made from 30 bits of the digest, and lies between 1981 and 2015. A new agent dates what 0.3.0 left in memory, immutable or not.

| option | why not |
| --- | --- |
| The time of the load | It differs between nodes and reloads, so engines' caches would be built again. |
| The source's time | It is no part of the digest, so one version could have two, and two versions one. |
| Nanoseconds too | `rsync` and `tar` go by seconds. |

**Test.** All of `local::dates`, and `a_file_has_one_date_in_the_gate_and_after_it`.
