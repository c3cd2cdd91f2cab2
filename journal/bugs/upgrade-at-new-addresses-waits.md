# The upgrade from 0.2.0 stayed down if two nodes came back at new addresses

**Found by** the model that tested the core. It was a regression of [replaced-node-keeps-granting-leases](replaced-node-keeps-granting-leases.md).

**How it showed.** After a clean stop of 0.2.0, two of three nodes started with this build, their own folders and new addresses. Every request got 503 until the operator's word.

**Cause.** The map of 0.2.0 records no folder, so each node passed for a copy whose old process might still run.

**Fix.** A node of which the map has neither a folder nor a network was last run by a release, and the upgrade begins with a stop of every member. So a process that brings a map under that id counts as having its folder.

**Test.** `TestNodesMayComeBackFromAnUpgradeAtNewAddresses` in internal/role/controller/leader.

**Cost.** For that one start a copy of a folder is trusted, as 0.2.0 trusted it.
