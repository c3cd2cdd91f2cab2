# The soak

`tidemark-bench chaos --soak` plays churning dashboards and series for an hour, with a short retention and a fault about every 50 s. It fails if the last ten minutes use a quarter more
of anything than the third ten. All runs here had their data on a memory file system, on a shared machine.

## Two rehearsals, which I misread

| commit | length, retention, scale | result |
|---|---|---|
| 9879a68 | 45 min, 15 min, 0.004 | Passed. The node that is never restarted went 162, 182, 182, 203, 219, 221 MB. |
| be7bcbb | 21 min, 6 min, 0.004 | Failed: a gateway's goroutines went from 67 to 109 in the last period. The test suite ran on its cores then and the median panel took 296 ms, so I take them for waiting queries. |

The first was the warning. I ran the second to look for a leak, took heap profiles ten minutes apart, and saw 17 MB become 28 with no culprit. I also saw that node's summaries go from 66 to 156,
and took it for a plan that was still filling.

## The hour, which failed

`chaos --soak 1h --retention 20m --history 18m --gap 40s --seed 64` at 6001c48, on four cores, with 120,000 series.

| ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| all processes, MB | 2,215 | 2,491 | 2,583 | 2,619 | 3,087 | **3,247** |
| the spared node, MB | 295 | 333 | 361 | 364 | 409 | 440 |
| its goroutines | 51 | 207 | 72 | 55 | 54 | 54 |
| the spared gateway, MB | 158 | 156 | 158 | 160 | 168 | 171 |
| disk, MB | 327 | 409 | 458 | 398 | 415 | 410 |
| panel p99 with both gateways up, ms | 140 | 146 | 65 | 87 | 166 | 207 |

The six promises held over 58,808 acknowledged writes and 91,277 answers, and panels failed only at a killed gateway. But memory grew by 26%, and the p99 was rising.

Nodes that were restarted every few minutes grew as much as the spared one, so it was something that outlives a process. The saved plan showed it: **915 of the 949 summaries ever added were still
active**, 226 of them from the first 50 versions. A summary goes after ten minutes unused, each new leader began that count again, and the longest of the 17 terms was 9 minutes 55 seconds.
A test even demanded it. The count towards rebuilding a lost node had [the same fault](scale.md#faults-at-full-load-the-rolling-restart), and we had mended that one two hours before without looking for others.

## The cure

| option | why not, or why |
|---|---|
| a new leader waits less, say three minutes | A panel that refreshes every five minutes would lose its summary at each failover. |
| commit idle times through Raft | It is exact, but adds a stored format, and a steady stream of entries for what is only a hint. |
| nodes report when each summary was last read | Only one of two warm replicas may see the reads, and a summary has many nodes, of which some have always just restarted. |
| **gateways report each summary's idle time to a new leader** | They already count the hits, and send a full report at a change of leader. Nothing is stored. |

Only the last was built, and twice. In 4189245 the leader took the greatest age and the newest use over all gateways, so that one gateway's "old, and never asked" counted as disuse. The independent
check broke promise 5 with that: if the one gateway that served a panel restarts and the leader then changes, a summary asked for every 140 s was deleted, and missed three times. My replacement for the old
test hid it, by having a single gateway. Since 361be00 a summary is idle only for as long as every gateway can vouch, and nothing is recalled until all have reported. So gateways that restart more often than
every ten minutes still keep the unused summaries of an earlier leader, and a dead gateway that is not decommissioned turns the cure off.

I also backdated the ten minutes of minimum life at first, and took that out: a leader of one minute has counted one minute of savings, and would evict good summaries from a full budget.
So [a budget that a flood has overdrawn](separate-machines.md) still stays so for longer under changing leaders.

**The hour has not been repeated,** so whether this was all of the growth is unknown.

## The independent check of the cure

On one machine, at 361be00: 13 recorded runs with 16,490,095 acknowledged samples and 410,024 answers. Nothing was lost and no answer was wrong, and chaos with every fault (seed 5150) kept every promise.
**It was not clean.** Eight takeovers of a pair took over 40 s, the worst 47, and 12 requests failed at a stopping gateway, which also broke the promise of `/-/ready`. The runs shared the machine with each other
at a load average over 200. The change touches neither path, and 6001c48 had a takeover of 77 s on crowded cores, but overload as the cause is not proved. The runs were not repeated.
A controller with a full disk also panicked in the Raft library ("failed to save current term"), and caught up after its restart.

On real processes with two gateways, and the leader killed every 140 s, 2c5b6a6 still had an unused summary after six terms. 361be00 had deleted it by the end of the fifth, and kept one that had been asked after seven minutes.

## The soak again

The same command, at ccd6ac4, on a machine of eight cores that ran nothing else. It passed: 73 faults, every promise kept, and 92,171 answers and 59,276 acknowledged writes checked.

| ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| all members, MB | 2,009 | 2,110 | 2,221 | 2,222 | 2,366 | 2,370 |
| disk, MB | 365 | 400 | 458 | 436 | 426 | 414 |
| the spared node, MB | 264 | 282 | 305 | 300 | 313 | 318 |
| its goroutines | 82 | 65 | 67 | 65 | 103 | 66 |
| panel p99 while both gateways were up, ms | 164 | 107 | 90 | 155 | 173 | 132 |

Memory grew 7% in the second half, where it had grown 26%. That passes, and is not flat: it rose in every period, and an hour cannot say whether it stops. In nine faults the share of
panels from summaries missed its target. 136 panels failed, all while a gateway was a fault's victim. The summaries, the planner and the store changed again after this commit, and the soak was not repeated.

## Twice more: one failure, and a narrow pass

The same command, each on a machine of eight cores that ran nothing else. Both kept the six promises, over about 92,000 answers.

| ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| 4720574: disk, MB | 377 | 464 | 421 | 521 | 429 | **536** |
| all members, MB | 2,178 | 2,288 | 2,249 | 2,372 | 2,447 | 2,476 |
| 0623b69: disk, MB | 431 | 507 | 477 | 569 | 480 | 574 |
| all members, MB | 2,064 | 2,209 | 2,246 | 2,294 | 2,258 | 2,404 |

**The first failed:** its disk grew by 27% from the third period to the sixth. The second grew by 20% and passed, but it had started before I read the first, and nothing in between was meant to cure that.
The disk swings with a period of twenty minutes, and the third and sixth periods are at opposite ends. Like ends differ by 1 to 3%. Checkpoints had just gone from five minutes to ten, which is half of this retention, and I suspect that.
Neither the system nor the test was changed for it. Memory still rises, by 7 to 10% in the second half.
