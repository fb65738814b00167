# L6b. A disk that begins to hang during the start loses coded copies
Status: fixed

**How it showed.** By reading. The hang must begin after the disk's folders have been looked at, as when a pin is written there.

**Cause.** While the disk hung, a copy's known size was not used. So each was charged its raw size, and those that then passed the cap were evicted.

**Fix.** A known size is always used. Only measuring waits for the disk.

**Test.** `crates/cache/src/tests/coded.rs::a_coded_copy_is_known_by_what_it_takes_even_while_the_disk_hangs`, which fails without the fix. It checks the size, and does not stage the whole start.

**Cost.** None.

**Review.** Two coded copies that fit only as such outlasted four starts with the disk frozen after 0 to 100 ms. Whether a freeze met the very moment is not known.
A second review met it, by holding up the sync of a pin at the start for 25 s. The agent said that the disk hung, and kept both copies.
