# A named replica's late block passed for another replica's

**Found by** a model that tested the operator's tools. Its script was lost.

**How it showed.** Blocks of one replica were imported one at a time, and samples were left out with exit code 0. Reproduced with late samples every minute, 5 s off a beat of 15 s. The doubling that it also reported was
reproduced only [at the ends of holes](import-pair-hole-end-twice.md).

**Cause.** A label was taken for evidence that whatever is stored among the samples is another replica's.

**Fix.** Late samples that keep no beat are stored. For those that keep one, the cluster cannot tell: it does not record whose a sample is, and the other replica's late scrapes look the same.
So if a command with only late blocks leaves any out, it fails and says to give the other blocks too, which stores all.

**Rejected.** Sending them as plain writes would store a second replica's late scrapes beside the first's, with false resets that no second command undoes.

**If the late block came first,** the other blocks lost their samples near it, until the cluster [recorded their source](import-source-not-on-record.md).

**Test.** `TestOneNamedReplicasBlocksLoseNothing` and `TestALateBlockThatPassesForAnotherReplicasFailsUntilItComesWithTheOthers`.

**Cost.** A second replica's late block, imported by itself, gives exit code 1 although nothing is lost.
