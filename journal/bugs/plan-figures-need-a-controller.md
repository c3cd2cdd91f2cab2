# With no controller, the plan is listed without its figures (open)

**Found by** the model that listed the promises. The contract gives each summary its coverage, bytes and hits, and the manual made an exception.

**How it shows.** With every controller down, `GET /api/v1/plan` has the version and the summaries, and `measured` is false. Nothing in it is wrong.

**Cause.** Nodes and gateways report those figures only to the leader.

**Why it is open.** No fix was tried. A gateway would have to ask every member, which is a new call, and hits count from when the leader began.

**Test.** `TestKnownThePlanHasNoFiguresWithoutAController`.
