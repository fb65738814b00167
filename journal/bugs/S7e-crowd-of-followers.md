# S7e. Thousands of followers made one step of a planner take seconds, or a gigabyte
Status: fixed

**How it showed.** One member joined a planner under thousands of names. In a test of the state machine, one step took over 2 s with 3,200 who sought or held a manifest, 1.7 s with 8,000 who reported crawls,
and 1.9 s with 4,000 who hung up and then answered each summons. With 8,000 loaders, of whom half had fallen, one step made plans that listed 32 million addresses.
The manifest's step took 14 s with 4,000 who came at once. Beside 6,000 followers, a real agent without optimisation took 5 to 7 s over a cached load, and now 1.5 s at most. It stayed under 130 MB both times.
**Cause.** Work is charged to a peer only after the step that does it. Several steps searched all followers for each follower, and the manifest's did that for each holder too. Every plan named all who had fallen.
**Fix.** Those searches use sets, or are made once. All plans together name 262,144 of the fallen at most. The same steps take about a tenth of a second, or less.
**Test.** `crates/chain/tests/crowded_planner.rs`, whose four tests fail without the fix.
**Cost.** In a domain of over 512 loaders, a plan may not name all who have fallen. A planner that misses over 128 followers may take longer to explain one who keeps away.
Some cheaper searches are left, such as for a victim of each thief. With 8,000 followers, no step that was tried took over 0.6 s.
**Review.** All four tests fail with the fix taken out. Four other crowds of 8,000 (accusers, holders, idlers and a mixture) took at most 0.18 s a step, at either level.
The old and the new scheduler of manifests made the same 760,000 pairings in 20,000 random histories. The two caps were only read: each takes the lowest addresses, so the same members are left out each time. No real agent was run.
