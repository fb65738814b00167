# Build and test times

## The problem

A release build used fat LTO and one codegen unit, so its last two crates were optimised on one thread. Any edit cost 5 to 8 minutes, and so did a newcomer's demo.
`scripts/test` took 22 minutes on 32 cores, because its stages ran in turn and each mostly waited.

## The build

`release` now has Cargo's own defaults: 16 units, and thin LTO within a crate. The codec stays at one unit. `dist` has the old settings.
These are single runs on 32 idle cores of AMD EPYC, with the crates already downloaded.

| | fat LTO (a2ab202c) | Cargo's defaults (fe740427) |
| --- | --: | --: |
| a clean build of the binary | 301 s, 681 CPU-s | 82 s, 803 CPU-s |
| after an edit to `chain` | not run | 36 s |
| `cargo lab demo` from nothing, with the demo itself | not run | 98 s |

What is left is one path of dependencies: `aws-lc-sys` 23 s, `object_store` 14, `relay` 9, `agent` 18 and the binary 9.

**Does fat LTO gain anything?** One hop of 16 GB of BF16 over a 100 Gb/s link, in the clear, with the two builds in turn:

| | fat LTO | Cargo's defaults |
| --- | --- | --- |
| seconds | 1.49, 1.45, 1.34 | 1.64, 1.45, 1.38 |
| CPU-s a GB | 1.82, 1.78, 1.66 | 1.96, 1.77, 1.72 |
| CPU-s a GB, reading storage | 0.85, 0.83, 0.77 | 0.92, 0.86, 0.82 |

The medians of the hop are the same. Pair by pair, fat LTO used 0 to 8% less CPU, and less in five pairs of six. That is about the drift between runs,
so it is weak evidence. It costs only the releaser's time, so `dist` keeps it. `pip install ./python` is a newcomer's path, and uses `release`.
`lto = "off"` was proposed, and not timed on an idle machine: the defaults already meet the goal of two minutes.

## The suite

`scripts/stages.sh` has six stages, which run side by side once the tests are built. pytest uses eight processes.

- **All 12,000 seeds are still played,** and the rehearsal of an upgrade is still built. Playing them only when `chain` or `wire` changes was proposed,
  but that needs a base to compare with, and a fresh clone has none. They only compute, so they run under `nice` beside the tests that wait.
- **Clippy has a folder of its own,** since Cargo's lock would otherwise hold up the three other stages that call it.
- **A machine runs one stage for every four cores,** so two cores still take them in turn.

One run on a fresh clone took 6 min 44 s, beside two release builds: 69 s to build, and then `python` 134 s, `lints` 140, `upgrade` 164, `rust` 184, `checker` 186 and `sweeps` 323.
The sweeps are the longest since they run one test at a time, and yield to the rest. With the login libraries, a clean release build takes 82 to 87 s.

The crowd has a price. Three tests failed in it and were mended: [one of polling](changed-checks.md), [P6f's](bugs/P6f-idle-mate-that-loses-packets.md), and one that
showed that a long `publish` warned of an outage only after six tries, however slow. At a load of 230 several tests that watch a clock failed too, and those stand as they were.

## Two sweeps at a time

With fifteen families the sweeps took 539 s, since most cores waited for each test's last seeds. Two tests at a time took 484 s, on a machine whose load others had raised to 140.
`a_seed_replays_exactly` had come within 23 s of the five minutes that end a test, so its families now play side by side.
The test of the ledger's growth read the wall clock, and once gave 228 for a bound of 200. It now reads its thread's time, with the same bound.
