# The source did not shrink back, but moves break the circles of imports

The aim was the size of 02c03792, 89,700 lines of Rust without tests, and no circle of imports with more than three files.

**Size: missed.** We count every line under `crates/*/src`, less test files and a file's closing test module.

| | all crates | `registry` | `agent` |
| --- | --- | --- | --- |
| 02c03792 | 89,751 | 4,822 | 8,928 |
| 6b98aa71, before this work | 98,325 | 4,653 | 10,176 |
| 1e8220dd, with other fixes | 98,608 | 4,629 | 10,197 |

We guessed that thousands of lines were dead or written twice. A search for unused public items and for duplicates found about 100, in `store` and `registry`.
The other duplicates are SIMD variants and boilerplate. Moving code to break the circles added about as much, in imports and headers.

What looked like support for old builds was kept. `can_select` and `too_old_to_vouch` keep an old agent from causing a wrong answer, and `tags/old.rs` and `gc/aside.rs` read stored formats.
So we expect that the other 8,900 lines can go only with features, and their promises. Replacing `cargo lab chaos` and `bench` was not tried, and would not change this count.

**Circles.** A file imports another if it names an item defined there, even through a re-export. Tests don't count.

| crate | largest circle before | after |
| --- | --- | --- |
| `store` | 50 | at most 3 |
| `codec` | 13 | at most 3 |
| `client` | 8 | at most 3 |
| `gate` | 7 | at most 3 |
| `registry` | 4 | at most 3 |
| `chain` | 59 | at most 3 |

Moves were enough: the types that a parent shares with its children go into files of their own. No test checks this, so circles may grow back.

The circle in `chain` was ended last, by moves alone.
It was not merged because other changes to that crate were under way.
