# S304. A directory's cost grew with the square of a domain
Status: fixed

**How it showed.** With 500 agents and 3 ms to open a file, listings and fleet commands failed. At 25 ms, a reboot read 3.3 copies.
**Found by.** A model, on real processes.
**Cause.** Each poll opened every member's entry, one after another, and a listing opened two files for each node within 5 s.
**Fix.** An agent reads an entry when it first sees it. After that it checks the eight most senior, the eight before its own, eight more in turn and the last, and deletes those that are dead. Reads that take over 100 ms in all go on in 16 threads.
**Test.** `crates/registry/tests/registry/directory.rs::a_poll_opens_few_of_a_large_domains_entries_and_the_dead_still_leave`, and the one in `directory/overlap.rs`.
**Cost.** In a domain of over 17, most agents learn of a death one poll later. Commands still check every entry. Joining is still quadratic: each agent opens each entry once, and each poll lists all names.
**Review,** by a model. Without the eight in turn, a dead member whose neighbours ran 0.4.0 stayed for good (`a_dead_member_leaves_though_none_of_its_neighbours_deletes_it`).
