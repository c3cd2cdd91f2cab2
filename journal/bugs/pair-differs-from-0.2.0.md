# The documents of pairs promise less than those of 0.2.0

**Found by** the model that led the round, by comparing them. All three are open, each with a test.

| 0.2.0 | now | why it stays |
|---|---|---|
| the writer is the one that has scraped longest | seniority counts for five minutes | A lost request breaks seniority in only some series, which then [had two writers for good](pair-histogram-two-writers.md). That is a wrong answer, and this is one more change of writer. |
| a standby with a backlog waits up to 6 s | its backlog waits while the writer's moves | Overtaking would [mix replicas](k7-pair-mixes-replicas.md) in any long backlog. |
| about 300 bytes a series | about 650 | Each replica's last five times, the turns and the draft's fields are what the fixes rest on. |

## A second attempt

**Seniority cannot be kept** together with one writer for a target. Let `a` have scraped for longer, and let one series lack a scrape of `a`. If `a` restarted, the promise gives every series to `b`. If only that series' request was lost,
the others look as if nothing had happened and stay with `a`, so this one must too. Its shard sees the same in both.

**One request now waits 6 s at most.** Other requests renewed its wait for as long as the writer's backlog moved, until it got 503. The shard holds its samples all the while, so it now gets 202, and the writer stays:
`TestAStandbysRequestWaitsSixSecondsAtMostAndTheWriterStays`. The backlog as a whole still goes no faster than the writer's, plus a request every 6 s for each queue. To wait only once, it would have to overtake the writer or be held in memory.

**Packing the state** between samples, with its checkpoint's encoding, gave 194 bytes. But a sample then took 2,160 ns and 868 bytes of garbage, for 240 ns and none, in a benchmark of the rule alone. It was not kept.
Narrower fields would come to about 380 bytes by my count, and were not tried.

Tentative samples changed one more. A writer that was late by under four scrapes writes again at once, and its backlog replaces the standby's samples.
