# The last check after 0.2.0

All of it ran on 74483bc, after which only tests and documents changed, unless a line names another commit. One virtual machine of 32 cores ran several checks at once, each on cores of its own.
[What the fixes cost](cost-of-the-fixes.md) has the timing.

| check | result |
|---|---|
| the 150 cases of the bugs found in 0.2.0 | 148 are right. The other two are the gateway that is ready while writes fail |
| 129 scripts of later testers | 112 exit with 0, one of them by chance. The other 17 show known issues or a recorded cost |
| the soak, seed 64 | Passed: every promise and every recovery target. The worst p99 in 12 kills, restarts and pauses of a node was 57 ms, against 28 in the calm |
| the miss storm, with `--seed 64 --queries 3000 --calm 40s --warmup 90s`, on 14 cores | Summaries served 95% after 8 s, and 2.9% were refused. No established panel failed, and their p99 went from 9.5 to 22.5 ms. None of 424 answers differed |
| the half push, on 400 nodes | All 768 answers were whole, and all 257 writes were acknowledged |
| both upgrades, backup, restore and import, by an independent model | 7 of 7 scenarios kept every sample |
| the simulation, at 4a9fcd4 | 100,016 worlds passed: 5,264 seeds of each of 19 tests |
| the crossing tests, at 74e64e8 | The four seeds that failed in 0.2.0, and 1,000 new ones, passed |

## The record of clients' requests

An independent model recorded 26 runs with 724 faults, 3,637,325 acknowledged samples and 229,470 answers. No acknowledged sample was lost, and no wrong answer was new. Its checker caught seven planted faults of seven.
Faults of the network went through proxies. The promises about overload, limits, guards and deployment were not checked. **Only 19 runs were clean:**

| flagged | cause |
|---|---|
| 1,988 | One outage of nine minutes. A dead node was decommissioned before it was marked down, and `status` blamed a healthy one. Giving the command again, as the manual says, ended it with no loss |
| 47 | [Late refusals](bugs/refusal-after-13s.md). Two of them, of 35 and 36 s, are unexplained and did not repeat |
| 14 | Known issues: a pair's tentative sample was replaced, and a sum's last digit differed |
| 11 | Slow queries on gateways of 48 MiB, which did not repeat |
| 7 | The checker's own mistakes, and documented refusals |

## The soak's memory

| ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| all members, MB | 2,393 | 2,674 | 2,692 | 2,662 | 2,678 | 2,709 |
| the spared node, MB | 302 | 363 | 372 | 381 | 377 | 381 |
| the spared gateway, MB | 165 | 177 | 184 | 188 | 196 | 200 |
| disk, MB | 556 | 765 | 720 | 718 | 718 | 735 |

The sum is flat after the second period. The gateway rose in every one, although the machine grew quieter, so crowded cores are [not the whole cause](bugs/k27-soak-grows.md).
