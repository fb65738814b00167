# What the fixes since 55530738 cost

Release builds ran in turn on 32 idle cores of AMD EPYC, three times each after a warm-up. One agent had 300 files of 4 MiB, with its store and its tier in a tmpfs.

| milliseconds | 55530738 | fabf4159 |
| --- | --- | --- |
| 200 cached `run`s | 3,629, 3,798, 3,630 | 3,740, 3,567, 3,776 |
| the same for a part of 111 files | 3,380, 3,620, 3,471 | 3,537, 3,582, 3,673 |
| a cold `run` | 388, 388, 484 | 435, 395, 457 |
| `tag` | 150, 155, 156 | 487, 518, 519 |

Only `tag` differs by more than the noise. It now [hashes every file's last chunk](bugs/B8-tag-vouches-for-lost-weights.md), which here is everything.
The restart with faults and the encrypted hop have not been timed since, nor has any commit after fabf4159.
