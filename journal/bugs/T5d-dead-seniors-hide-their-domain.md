# T5d. Healthy agents were listed as not answering, if their domain's three seniors had just died
Status: fixed

**How it showed.** Three of five agents were killed. `ls --fleet` named all five as silent, and exited with 1, until the dead had lapsed 10 s later.
**Found by.** A separate review of the operator's tools, on real processes.
**Cause.** A survey tried three delegates, and then took the domain for cut off.
**Fix.** If none of the three has picked up after 1.5 s, it calls all the rest, and the first to pick up speaks for the domain. That covers frozen seniors too.
**Test.** `crates/cli/tests/cluster/registry/listings.rs::a_listing_has_the_juniors_of_a_domain_whose_seniors_are_dead_or_frozen`, which fails without the fix.
**Cost.** A survey calls every node of a domain that is cut off. An agent makes at most 256 such calls at once. A domain that is all dead takes 0.5 s longer.
**Review,** by a separate review. A separate review froze 3, 7 and 13 seniors of a domain of 14, and killed 4, and froze 4 of 7 under 60 surveys at once, also with `--insecure`. Every listing named just those as silent, in about 4 s at most. Seniors that pick up and then give no answer, and over 256 spare calls, were not tried.
**Second fix.** Beside over 256 silent nodes, healthy juniors were still listed as silent, since a call's wait for one of the 256 places counted against its time. Each call now gets 2 s from when it is made.
That costs 2 s for every 256 silent nodes. So the check that a replacing rollout fits some target now waits 25 s for its survey, and then refuses, where it passed.
`crates/cli/tests/cluster/registry/listings.rs::a_listing_has_the_junior_of_silent_seniors_beside_hundreds_of_other_silent_nodes` fails without it.
