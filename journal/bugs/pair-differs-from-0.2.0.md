# The documents of pairs promise less than those of 0.2.0

**Found by** the model that led the round, by comparing them. All three are open, each with a test.

| 0.2.0 | now | why it stays |
|---|---|---|
| the writer is the one that has scraped longest | seniority counts for five minutes | A lost request breaks seniority in only some series, which then [had two writers for good](pair-histogram-two-writers.md). That is a wrong answer, and this is one more change of writer. |
| a standby with a backlog waits up to 6 s | it waits while the writer's moves, and can get 503 | Overtaking would [mix replicas](k7-pair-mixes-replicas.md) in any long backlog. |
| about 300 bytes a series | about 650 | Each replica's last five times, the turns and the draft's fields are what the fixes rest on. Packing them was not tried. |

Tentative samples changed one more. A writer that was late by under four scrapes writes again at once, and its backlog replaces the standby's samples.
