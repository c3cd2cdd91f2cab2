# A bad link on the leader's machine stopped all writes and queries

**Found by** the model that tested the core. 0.4.0 has it too.

**How it showed.** Three machines had all three roles. The leading controller's dropped packets of over 1,400 bytes, or carried only 40 KB a second. No write succeeded while that lasted.
With inbound packets dropped, no query did either.

**Cause.** Raft's heartbeats are small, so nobody called an election. The leader could not hear reports, or could not commit. It made way only for its own disk, or if every node was silent, and the node beside it never was.

**Fix.** A leader keeps giving two proofs: each second 16 KiB go to a majority and back, and its entries commit. If one is late, by 0.5 s or by 10 s, it asks the others to try that exchange without it.
If one does so within 0.5 s, and the proof is still missing over a second later, the leader stops its heartbeats and stands in no election for 10 s.

That order keeps it from needless elections. Whatever slows all controllers alike lets no rival succeed, or ends for the leader too. The exchange touches no disk. A commit gets three times the followers' longest write more,
and entries on their way get the time that they would take at a third of the rival's speed. Each term begins with the whole plan, so without that a large one would depose every leader in turn.

| option | why not, by reading |
|---|---|
| only a limit on commits | With inbound packets dropped, entries commit. And it must outlast slow disks. |
| hand over if most nodes are silent | They may be dead or starting, and the next leader would then wait 30 s. |
| large heartbeats | A network that is slow everywhere would have no leader. |

**Result.** The longest gap in writes was 4.2 s for inbound packets, 3.9 s for outbound ones, 4.9 s for both and 5.3 s for the slow link, with no failed request. Each is one run, with all four at once on four cores.
Beside ten copies of a test with the race detector, they were 9 to 14 s.

**Two mistakes** showed in the tests under load. A member with an empty log knew of no voters, so it passed its trial. And any stall of a follower's disk excused a stuck commit for minutes.

**Cost.** 32 KiB a second between the leader and each follower. It acts from feature level 2, and needs three controllers.

**Tests.** `TestALeaderWhoseLinkLosesLargeMessagesMakesWay`, `TestALeaderThatCommitsNothingMakesWay`, `TestALeaderStaysIfEveryLinkIsAsBad`, `TestALeaderStaysIfNoOtherCouldBeElected` and `TestAMemberWithAnEmptyLogIsNoRival`.
