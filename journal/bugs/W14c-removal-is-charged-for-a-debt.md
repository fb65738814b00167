# W14c. A load's debt could be forgotten, so a tier was counted or filled above its cap
Status: fixed

**How it showed.** On a busy machine, `descriptors::no_history_of_loads_and_restarts_with_few_descriptors_passes_a_cap` said "accel: 0 there, 270336 charged, cap 147456".
It failed in such a way in 4 of 610 runs. The system was wrong, and that test is unchanged.

**Cause.** A load that begins while its victims are being unlinked is charged in full, and owes what is not free yet. Three places dropped that debt unpaid.

1. A copy that was removed before its charge had been reviewed passed the whole charge to its removal. The tier was counted above its cap until the files had gone, but held no more than it should.
2. The review looked at the leases twice, and leases that cannot be read count as held. If the first look found none and the second had no descriptor, the debt ended and every chunk stayed writable. The next load could then really pass the cap.
3. Credit for another part, in a copy's other tier, replaced its first debt. This was found by reading.

**Attempts.** The first guess, a measurement that fails during a restart, was wrong: in three traces no restart came just before the failure.
With only the first and third mended, 1 of 1,200 runs said "ram: 729088 there, 589824 charged". The second was then found by reading, not from a trace of that run.

**Fix.** A debt that ends unpaid takes its part of the charge with it (`Entry::cancel_debt`). One look at the leases decides both the debt and what stays writable. Debts add up.

**Test.** In `crates/cache/src/tests/credit.rs`, in the order of the causes: `a_copy_that_is_removed_in_debt_is_charged_only_what_it_was_given`,
`a_debt_lasts_as_long_as_the_right_to_write_however_the_leases_seem_to_change` and `credit_in_another_tier_does_not_cancel_a_debt`. Each fails without its fix.
The test of histories then passed 1,076 runs of 1,076. That is too few to prove that the second cause was behind the one failure in 1,200.

**Cost.** None.
