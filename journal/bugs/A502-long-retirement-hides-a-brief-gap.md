# A502. A long retirement hides a brief gap from a short grace
Status: fixed

**Found by** a separate test of the fix of [A501](A501-lone-agent-on-old-state.md), by a model.

**How it showed.** An upload had been retired for 17 minutes. Its only agent used it, and went back to a snapshot that was 90 s old. `gc --grace 70s --delete-files` deleted it 5 s after that use.

**Cause.** `gc` told the agent only how far to look back for each version, which is at least to its retirement. The agent took the least of those for the grace, and so ignored gaps of under four minutes. A registry's gaps were judged in the same way.

**Fix.** Each question also asks about a digest that no version has, for exactly one grace. So no message changes.

**Test.** `a_brief_gap_counts_for_a_short_grace_however_long_ago_the_version_was_retired`.
