# With no controller, the plan was listed without its figures

**Found by** the model that listed the promises. The contract gives each summary its coverage, bytes and hits, and the manual made an exception.

**Cause.** Nodes and gateways reported those figures only to the leader.

**Fix.** A gateway that no leader answers asks every member for a full report, and adds those up with the planner's own books. Gateways keep a total of each summary's hits for that.
`measured` stays false, as it is documented to, and `surveyed` and `silent` say where the figures are from.

**Test.** `TestThePlanHasItsFiguresWithoutAController`, on real processes. The known test looked only at `measured`, and this one at the figures.

**Cost.** Two more map look-ups for each hit. While there is no leader, a call to every member for each listing, and no more often than every 2 s. Hits then count from each gateway's start.
