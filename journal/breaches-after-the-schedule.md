# Breaches that an outside checker saw after the schedule

It ran twice, each time with a new seed, adapted to the promises that 0.4.0 changes. The numbers are the checker's own. All but 13 have been [traced since](#traced-since).
At 0bbdfe52 seven fleets ran at once, beside other work. At 1a529e33 eleven did, on an otherwise idle machine of 32 cores.

| promise | stretch | at | what it saw |
| --- | --- | --- | --- |
| 49, caps | `alone` | 1a529e33 | A node used 6,385,664 bytes of an accelerator tier of 5,000,000, once in 629 checks. |
| 5, one read | `calm-queued` | 1a529e33 | With no fault, a rack read one chunk twice, 5.6 s apart. The rule for overdue lenders is a suspect. |
| 4, loads finish | `gates` | 1a529e33 | An early command was stopped, with exit 1, because its gate had died. The checker did not excuse that one, [wrongly](holding-the-device.md#a-breach-that-was-the-checkers). |
| 75, parts | `costs` | 1a529e33 | A node that lacked a fifth took in 2,515,760 bytes, against a limit of 2,350,000. |
| 13, shared links | `flood` | 1a529e33 | A load took 46.1 s, against 43.9. |
| 11, stealing | `chain` | both | A slow reader of storage held a healthy node for 13.1 and 13.6 s, against 10. |
| 41, `--no-wait` | `keeps` | both | A version was refused with 73 because of what its own pin keeps. |
| 6, slow nodes | `collapse-pair` | 0bbdfe52 | A collapsed mate held a healthy node for 15.1 s, against 10. |

At 1a529e33, 400 servers with faults served after 87.0 s in one run. That seed had taken 94.6 s on another machine, before leaders [claimed only part of their losses](receivers.md).

## Traced since

| promise | what it was |
| --- | --- |
| 49 | Fixed: [D43](bugs/D43-peers-stream-keeps-a-risen-file.md). That run's record is lost, so it was matched by a reproduction with the same sizes. |
| 41 | The open [D6d](bugs/D6d-risen-files-do-not-return.md): the version would have fitted. |
| 75 | The checker's mistake. It counted what the node had read from storage for other nodes' models. In a repeat, that was 458,752 of 2,477,351 bytes, and the rest was within the limit. |
| 4 | [The checker's mistake](holding-the-device.md#a-breach-that-was-the-checkers). It had killed that gate itself. |
| 5 | New, and fixed: [R8c](bugs/R8c-slower-lender-looks-overdue.md). |
| 11 | [N9](bugs/N9-slow-reader-in-a-large-rack.md), now partly fixed. |
| 6 | [P6](bugs/P6-collapsed-loader.md). In 80 more trials, three took 10.0 to 10.7 s, all behind queues of 1 or 4 s. The healthy mate was judged slow too, and in two the collapsed one had left its planner. Where the logs were read to the end, the fall was proven after 11 s. |
| 13 | Probably [P13](bugs/P13-flooded-link.md), whose tail reaches 42 s. It did not recur in 32 trials, of which the slowest took 31 s, so this one was not traced. |

## The run for 0.4.0

At 95648890, with a new seed, eleven fleets at once and nothing else running. It made 3,253 faults. No reader got a wrong byte, no tier passed its cap, and no breach of promise 5 was shown.
One stretch waited for `gc` to hash files, which it no longer does. It was mended and run by itself, beside other work.

| promise | what it saw | what it was |
| --- | --- | --- |
| 6 | A collapsed loader held a healthy node for 10.3 s, against 10. | Like [P6](bugs/P6-collapsed-loader.md). Its logs were not read. |
| 6 | After a planner froze, its rack was held for 13.2 s. | The rack had a new planner and had asked storage for everything within 3 s. One node then probed storage, as after a hung read, and was the first to finish, 13 s later. That fits TCP's backoff, and is then [P23](bugs/P23-slow-reader-of-storage.md). No packets were captured. |
| 13 | A flooded load took 54.4 s, against 40. | Probably [P13](bugs/P13-flooded-link.md). Not traced. |
| absent nodes are named | Twice one was not. | Both cases are in the known issues. |
| 41, 75 | Exit 73 for what a version's own pin keeps, which the checker now calls inconclusive. | A breach all the same: [D6d](bugs/D6d-risen-files-do-not-return.md). |
