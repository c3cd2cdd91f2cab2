# Unnamed loads: tickets, and no stream for the last hours

[Loads with no replica's name](unnamed-loads.md) had two wrong answers left that could be mended in principle. One is mended. The proposal for the other made commoner cases wrong.

## A write that outlasts its lease

The gateway checked the lease once the body had come. If it then stalled for over 7.5 s, the write landed after another load had chosen the same stream.

**Rule.** Each frame of a load under a lease has a ticket that ends before the lease does. Primaries of 0.5.0 already check tickets, for deletions, so this needs no feature level.

A confirmed lease lasts for 7.5 s, and a ticket for 3 s. So a ticket that arrives within 3.5 s of the start of a confirmation is safe, with a second left for the clocks.
If it arrives later, the gateway confirms again before it uses the ticket.

| option | verdict |
|---|---|
| every shard knows the lease | A new kind of entry on every shard for each load, and a level. Not built. |
| the gateway looks at its clock just before it sends | It can be paused just after that, and the frame can wait in a link. Not built. |
| a confirmation after every ticket | One read of shard 0 for each node of each write, which also uses up the ticket's time. Not built. |
| all tickets, and then one confirmation | One hung node holds up the others' frames. Not built. |
| **a ticket for each frame, and a confirmation that is kept for 3.5 s** | chosen |

Such a write has a round of its own, since a merged round would make ordinary senders wait for tickets. They pay only for a few comparisons with nil.

Two things showed only while building it.

- A frame had 15 s to arrive, and now has 3 s. On a slow link the same write would fail for ever. So the gateway names that cause at once, and the load halves the write, as it does at the series limit.
- A load that failed or was interrupted released its lease at once, with writes still on their way. No ticket bounds that. It now lets the lease run out if it has abandoned a write.

**Checked** on the simulated clock, with nodes that are fakes: 343 combinations of stalls from 0 to 20 s, in the confirmation, before the ticket and after it. None stores anything after the lease's end.
Without the ticket, or without the check after it, that test fails.
By hand, a real gateway was paused 2 to 80 ms after an import's first write, until the other replica's import had ended. All four runs showed exactly one replica's 1.2 million samples.
Those pauses may have missed the short time between check and send, and were not tried on the old code.
The old known test removed `holder` from a write, so no fix could have changed its result. It stays as the test of the command's report.

**Cost.** One more round trip for each frame. On three nodes of one busy machine, three imports of 4 million samples took 0.87 to 1.03 s with tickets, and three with a replica's name 1.04 to 1.15 s. No slow link was measured.
Tickets are not relayed, so a load waits while its gateway reaches a primary only through another node.
A gateway of 0.5.0 takes no tickets. A command of 0.5.0 halves no slow write, and releases its lease when it is interrupted.

## The last three hours

An unnamed sender's backlog can [join an import of the other replica](bugs/unnamed-loads-at-once.md). The proposal was to put each unnamed load's last three hours in a spare stream, where no remote write goes.

That was tried by hand on a real cluster. One Prometheus had four hours of a series, a sample every 15 s, and had remote-written some of them. Its first hour was imported with no name,
and the rest as `~unnamed-2`. The table has `count_over_time`. A second import changed no count.

| remote write had brought | samples | shown today | with the proposal |
|---|---|---|---|
| all | 960 | 960 | 960 |
| only the last 65 minutes | 960 | 960 | 960 |
| all but 25 minutes | 960 | 960 | 960 |
| all but every 50th | 960 | 960 | 960 |
| all but every second one for 25 minutes | 960 | 960 | **910** |
| all scrapes, but not 20 samples between them | 980 | 980 | **960** |
| all but every 50th, of samples at uneven times | 960 | 960 | **948** |

Three of seven histories hide samples, since two streams of one sender pass for two replicas. Importing to fill what remote write has dropped is an ordinary use.
The bug needs a pair with no names, an import of one, and a backlog of the other over the same times. So the proposal was not built, and the bug stays open.

It would also store those hours twice (1,680 samples for 960 in the first row). And the cut would move between two runs, with the clock or with a growing data folder.
