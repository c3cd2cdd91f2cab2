# A second `accept-loss` undoes a deletion that the first had repeated

**Found by** the model that tested the changes to replication. It is a gap in [accept-loss-undoes-delete](accept-loss-undoes-delete.md).

**How it shows.** A node copies a shard while that waits to repeat a deletion, and stops. The other copies are then lost too. 600 of 600 deleted samples came back, in three runs of three.

**Cause.** A receipt has the position at which the deletion first committed. The copy's log ends in a later epoch, so it passes for one that has it.

**Fix.** A primary that asks for the deletions names its epoch, and logs the answer only under that epoch. Before it answers, the gateway keeps a second receipt, which places each of those deletions at the end of that epoch.
No write is taken from the loss until the view after the repeat. So a log that ends before that place may lack the deletion, and has nothing that it must spare. The script gets 0 samples back.

**Not tried.** A mark in the log itself, which would have to outlast checkpoints and copies.

**Test.** `TestASecondLossRepeatsADeletionThatTheFirstHadYetToRepeat` in internal/write/route.

**Cost.** A small file on the gateway for each question that finds a deletion missing. It is as safe as the first receipt, and no safer.
