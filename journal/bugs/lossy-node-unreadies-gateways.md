# A node that loses packets gets a healthy one dropped (open)

**Found by** the model that kept the record of requests. With 22% of one node's packets lost for 140 s, no gateway was ready at 48, 9 and 1 of about 449 probes. No query failed.

**Cause.** As a primary, the lossy node misses one healthy peer for 2.5 s and drops it. The other then needs a round trip with the lossy one for every read.

**Failed attempts.** Each had the healthy nodes leave the lossy one out first, and was run three times. The script allows 4 such probes.

| the node is left out after | probes with no gateway ready |
|---|---|
| 4 silences of 1.25 s in a minute, until it has had none for 20 s | 9, 13, 9 |
| 5 small frames that were held up for 0.5 s, likewise | 15, 7, 9 |
| 4 such frames, until it has had none for 45 s | 10, 0, 10 |

The second kept the node out in 20 of 20 simulated runs, but a real node that is out sends little, passed for sound, and came back. Drops also came before there was enough evidence.
The third dropped a node after its link had healed, in 1 of 900 seeds. None was kept.

**Not tried.** A primary that has had trouble with both of its peers could ask to be left out itself, when it next misses one.

**Test.** `TestANodeThatLosesPacketsIsLeftOutRatherThanItsPeers` in internal/write/sim, expected to fail. `TestRandomFaultsWithLossyLinks` checks that no answer is wrong.
