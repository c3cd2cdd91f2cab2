# A leader that had heard no node deleted samples by an old log

**Found by** the model that tested the core. It was a regression of [third-nodes-restart-passes-for-move](third-nodes-restart-passes-for-move.md).

**How it showed.** The controller's disk went back to before the retention was raised. It started with an emptied gateway at a new address, and the nodes came 90 s later. The floor had moved by the old retention meanwhile, past 77 of 595 samples.

**Cause.** Any member's request for a new place started the 30 s after which a leader goes on without most nodes. From then on it trusted its log for everything.

**Fix.** Only a node's request counts. That alone would leave the same loss to one new or refused node, so the floor also stands until the term has heard half of the nodes that it began with and that are not written off.
And no plan is written before a node has been admitted. The script loses no sample.

**Tests.** `TestARequestForANewPlaceVouchesForNoLog` and `TestTheFloorStandsUntilANewLeaderHasHeardHalfOfTheNodes` in internal/role/controller/leader.

**Cost.** Nothing expires while most nodes have been down since before the election, [unless the operator asks](lost-zone-stops-retention.md).
