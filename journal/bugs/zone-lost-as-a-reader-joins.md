# A zone that was lost as a reader joined stopped that shard's writes

**Found by** the test for parted twins, in the simulation.

**Cause.** A view that grows has the slack of the smaller one until its commit is known. So a view of five could drop only one member, and a zone had two.
Backups learn of an idle shard's commit half a second late. It was wider than the report: any zone with two members, also before the view had opened.

**Fix.** The invariant: *a member holds leases wholly by the old view's rules or wholly by the new one's, so a set that both views could drop cannot keep its own leases alive.*

| part | without it, in up to 4,000 seeds |
|---|---|
| The grown view names such zones (`View.Zones`). Later views keep one until something commits, if they drop no one outside it. | With no part, 259 of 2,000 stall. |
| A member counts only the leases that it would also give. Before, one that had not opened needed one lease, and took it from a joiner or twin that had. | stale reads, first at seed 247 |
| Past three members, joiners wait until the present view has committed, unless it is short of copies. Otherwise three views' rules could apply. | 10 seeds fail, where the run stops |
| A new leader takes the two members beside parting twins for a majority, if those twins are such a zone. | the same |

The assigner could also go from five holders to seven with three in each of two zones. The sixth then made a zone half the view for as long as the seventh copied.
A zone must now fit from the first joiner on. So a shard stays at five holders while its third zone has no node to spare.

**Options that fell on paper.** Announcing the commit at once only shortens the window. A full slack once the view has opened is unsafe: two earlier members that have not opened still lease each other.

**Test.** `TestRandomLossesOfAZoneAsReadersJoin` kills or cuts off any zone around each view of six growths, with uneven links, and an election in half the runs.
Seeds 1 to 30,000 pass, and writes resume within 3.6 s. The seven random tests of zones and wide views pass on 1,650 seeds each. It was not run on real nodes.

## The review

**It found no unsafe schedule.** A named zone is a minority of the grown view. It stays one in each later view that names it, since no other member goes.
So each of its members needs a lease from outside it, whichever of those views it believes in. The zone is a list of ids, so what nodes call their zones cannot matter to safety.
A view without the field allows only less. Nodes of 0.3.0 count leases by the old rule, but never run beside this build.

The first test had one fault in each run, and three equal zones. `TestRandomFaultsAsAViewGrows` aims old disks, stops, frozen clocks and lost controller logs
at the same moment, with unequal, missing and changing zones. Its 7,500 runs passed, with 1,474 drops by the new rule. A planted bug, which lets any members go as a zone, gives a stale read.

**It found a stall that the fix had added.** Take a shard with a reader whose view is down to two members, one with a hung disk. The backup takes over, and that view cannot commit.
It did not count as short of copies, so a returning copy waited for the commit, and writes stopped for as long as the disk hung. Failing members no longer count as copies there.
The test is `TestACopyReturnsToAHotShardWhoseViewCannotCommit`. The random tests missed it because their faults all end.

## Beside 0.4.0

The fix and the figures above come from the work that was [set aside](../set-aside.md), which was never meant to run beside 0.4.0. Its parts divide like this.

| part | acts | why that is safe |
|---|---|---|
| counting fewer leases, and joiners that wait for a commit | at any level | Each only declines something that 0.4.0 allows, as a lost frame would. |
| naming zones | from level 2 | The argument needs every member to count leases by the new rule. The level rises only once each member runs this release. |

So the bug stays until the upgrade is finalized (`TestNoViewNamesZonesBeforeTheUpgradeIsFinalized`). At level 1, `TestAZoneMayBeLostJustAsASecondReaderJoins` and the random test fail.
