# `chaos` passed runs that it should have failed

**Found by** an earlier model, and by the one that reviewed the tests.

**How it showed.** A missed recovery target was printed and changed nothing. A victim might hold none of the checked samples. One replica alone was read back.
Promise 5's clock stopped during the faults of a gateway.

**Fix.** A missed target fails the command. The Go tests judge only findings, since they run on shared machines. Victims are chosen among the nodes that hold some of the ledger:
a first version that only checked the victim failed in its first run, on 256 shards and eight nodes. The ledger is read back again without each zone, which adds about 15 s.
That comparison first failed on a write that the load had abandoned in flight, so writers finish their last try. Seven partial faults and crossings were added.

**Why targets were missed.** In a soak at 677e0cd on a shared machine, 7 of 12 kills, restarts and pauses of a node missed the share of summary answers, and 2 the p99. That share fell as far under faults
that touch no node, since the calm minute had no new dashboard and later ones did. So it is judged among the queries that a summary had answered before the fault.

**Still open.** Two later soaks kept every promise and failed on these targets. At 59eae9f two kills missed the p99, with 120 and 203 ms. At c1430ca one missed the share, and another the p99, with 211 ms.
Other tests ran on the same machine, at a load average of up to 43, but they were the same two of the four kills in both runs, each within two minutes of a gateway's. I guessed that the gateway's kill mattered, and was wrong.

A soak at 51e5966 with every query logged showed what those kills have in common: the seed opens a new dashboard in the same minute.

- **The share** was misjudged. An expression counted as served although it now came at another step or range, or after its summary had gone unused and been deleted. Those are new panels now.
- **The p99** of some 300 panels is that of one dashboard's first load, and the calm minute has none. One of 12 faults missed it, with 215 ms against 49: a dashboard over the whole fleet opened a second after a restart, on a crowded machine.
  I first judged new panels against their like before the fault. The model that checked the tests found that weaker than the documented target, and put the old rule back. So this part is open.

The soaks at 66e5088 and [at 74483bc](../last-check.md), each on eight cores of its own, met every target. Nothing was changed for that. The first had a slow calm, of 84 ms, and a kill with 163, so the issue stays listed.

**Tests.** `TestAMissedRecoveryTargetFailsTheRun`, `TestAVictimMustHoldSomeOfTheLedger`, `TestJudgeCatchesEachBrokenPromise`.
