# H32. `{}` stayed in a word that was not UTF-8
Status: fixed

**How it showed.** The command got `{}` in place of its directory.

**Found by** the first reviews, of fe1f93d.

**Cause.** Such a word was passed on untouched.

**Fix.** The substitution works on bytes.

**Test.** `crates/cli/tests/cluster/local/oddities.rs::braces_are_replaced_in_a_word_that_is_not_utf8`, which fails without the fix.

**Cost.** None.

**Review.** Tried `{}`, a label, `{{}}` and a lone brace in one word that is not UTF-8, such a byte between braces, and an empty word. All came out right.
