# P8b. The budget of readers left no room for a lender
Status: fixed

**How it showed.** A denied node asked for 24 versions, beside idle nodes of another rack, and 8 loads exited with 65. So did one version with `--storage-readers 1`.
Two loaders with no route to storage were never helped on a budget of 2.
**Found by.** A separate review of the fleet, on real processes.
**Cause.** Lenders of other domains got half of the budget, rounded down, less the heads, even if no head could read.
**Fix.** While no loader can read, heads take nothing from the budget, and at least one lender is dealt.
**Test.** `testing/sim/tests/sim/lenders.rs::the_smallest_budget_has_room_for_a_lender` and `loaders_whose_reads_fail_leave_the_budget_to_lenders`, which fail without the fix.
**Cost.** Failing heads and their lenders may together be twice the budget.
**Review,** by a separate review. On real processes, loads that had to borrow finished on budgets of 1 and 2, and so did 24 versions at once. Loads with no faults, with and without caps, read no chunk twice in a domain. No harm was found.
