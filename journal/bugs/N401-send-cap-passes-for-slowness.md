# N401. Racks under the same low `--max-send-rate` read up to 2.6 copies
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Twelve racks of one could each send a chunk a second, and storage gave their one reader five. With no fault they read 1.9 to 2.6 copies, against promise 15.

**Cause.** The coordinator judged every rack slow, and what a slow rack holds may be read again elsewhere. It compared them with the reader of storage, whose rate no chain could match, and did so before a chunk had had time to arrive.

**Fix.** Followers report their caps. If all have one, the yardstick is no more than the highest. And under a cap, nobody is judged in less time than four chunks take.

| copies read | simulated racks of 1 | of 3 | real agents |
| --- | --- | --- | --- |
| before | 1.31 | 1.95 | 1.87 |
| the yardstick alone | 1.00 | 1.00 | 1.38, 1.52, 1.56 |
| both | | | 1.00, 1.00 |

The real loads took 56 and 63 s, and 62 before.

**Cost.** A report with a cap carries about 15 more bytes. Under a cap of less than ten chunks a second, a slow node is found later.

**Test.** `racks_that_keep_to_the_same_cap_on_sending_read_one_copy`, in `testing/sim/tests/sim/budget.rs`, shows the yardstick. Only real agents showed the need for the time.

**Review.** At first that time also applied if only the fastest loader had a low cap. That could put off every verdict in an uncapped rack for a minute. It now counts only if nobody has a higher cap (`a_cap_on_sending_earns_patience_only_if_all_have_it`).
