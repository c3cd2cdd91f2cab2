# A disk that stalls in bursts, or a thin link, never has its node dropped

**Open.** No fix has been tried.

**Found by** a model that tested overload. Senders with one request in flight fell 28 to 71 s behind in 90 s, while the node stayed in every view and `status` passed. Nothing is lost.

**Cause.** Both judgements start again at any quick moment. `pace.note` averages by Work and not by time, so a dozen quick syncs hide each stall. `Node.measure` forgets a link's delay at one quick round trip, and a sender that waits for its replies lets the link drain.

**Tests.** `TestKnownADiskThatStallsInBurstsIsNeverLeftOut` and `TestKnownANodeBehindAThinLinkIsNeverLeftOut` in internal/write/sim. `TestTheSameDelaysWithNoQuickMomentLeaveANodeOut` is their control.
