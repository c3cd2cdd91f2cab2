# Widening a metric evicted exemplars

**Found by** the model that tried other testers' leads.

**How it showed.** With 72% of the room for exemplars in use, a move cost both the moved metric and another one thousands of exemplars.

**Cause.** Both copies of the metric counted against the node's budget, and each Load trimmed its target to the reduced share.

**Fix.** A metric counts once. A target's copy stays out of the count until it opens, and a source's from the freeze on, which comes first. Those copies share a second budget of the same size.
The primary states both rooms in the entry (section `25:`, level 2), and each replica works out the copy's bytes as it applies that.

**Options that lost.** Adding the copy's bytes to the stated capacity needs no new format, but the primary does not know them while Loads are logged and not yet applied.
Not trimming during a move lets a stuck move grow without bound. Refusing a move that does not fit would stop all widening, since in steady use the room is always full.

**Cost.** During a move, exemplars can take 2/32 of a node's memory. Until the upgrade is finalized, a move evicts as before.
A metric that arrives on a node whose room is full shares that room by the usual rule.

**Test.** `TestAMoveEvictsNoExemplarThatFitsItsNode` fills the budget to the byte, and trims every shard between all steps of a move.
