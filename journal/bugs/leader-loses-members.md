# A busy leader on one core kept losing its members

**Found by** the model that tested at scale, which traced a loss that the journal had only guessed at (K12).

**How it showed.** With 150 nodes, 100,000 summaries and half a core, one election was followed by over a thousand lost heartbeats, which had not ended after a minute.

**Cause.** Replies passed a turnstile one at a time, each yielding the core. Beside a goroutine that computes, that is 50 to 100 a second. A member whose reply was late then sent a full report, and booking those was the next computation.

**Fix.** The turnstile passes 64 replies or 8 handshakes at a time, and a call that has been given up takes no turn. Replies to proposed views, on which writes wait, go round it.
Reports are numbered: a member sends the unanswered one again, the leader passes over a repeat, and it asks for a full one only after a gap, or when the planner has dropped that member's account.

**Test.** `TestAFleetPassesTheTurnstileBesideAGoroutineThatComputes` and `TestALostReplyCostsNoFullReport`.

The case above, one run each on 16 cores that other work shared: 1,672 losses with 0.2.0, still coming after 64 s, and 151 with the fix, one for each member.

**Cost.** A Raft heartbeat can stand behind one batch at each step. A member keeps its last report until the reply.
