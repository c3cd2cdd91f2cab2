# A node that loses packets gets a healthy one dropped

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

**Fix.** Those attempts asked whether a node is bad enough to be left out, which takes many rare events. The fix asks only which end of a failed link should go, once one has to.
A node whose frames with all who would stay have come 150 ms late within 30 s asks to be dropped, and waits 5 s for it. Frames list the peers that their sender misses, so no one waits for a dead node.
No shard is handed to a node that misses a member, or that has asked within 30 s.

| step, in simulated runs of three minutes | runs that dropped a healthy node |
|---|---|
| the rough node only waits 3 s | 83 of 300. The two ends do not always miss each other at the same time. The script passed 2 of 3 runs |
| it also asks to be dropped, and waits 5 s | 6 of 300. It rejoined, and was handed the shard while it still missed a member |
| no such hand-over, and only links with the primary count | 0 of 600 |

In 4 of 4 runs of the script no probe failed, no healthy node was out, and the longest query took 1.5 s. Writes still wait for the lossy node while it is a backup: 19 to 38 of 450 took over 3 s, the longest 9.8 s, and none failed.

**Tests.** In internal/write/sim: `TestANodeThatLosesPacketsIsLeftOutRatherThanItsPeers` and `TestNoHealthyMemberIsDroppedForOneThatLosesPackets`, which fail without it, and `TestRoughLinksDoNotDelayTheDropOfADeadMember`.
`TestRandomFaultsWithLossyLinks` passed 10,000 seeds.

**Cost.** Two bytes and a subtraction for each frame. Losses that have only just begun show nothing yet, so the first drop can still be the wrong one.
