# Dropping level 1

## The problem

Every fix of 0.5.0 that changed a message or a log entry had to wait for `upgrade finalize`, so the bug stayed in the code beside its fix.
`level.Mended` stood on 117 lines of 82 Go files, tests included. The manual repeated "once the upgrade is finalized", and three known issues existed only for a cluster at level 1.

Raising `level.Oldest` alone looks like enough, but is not. `Map.Level()` is at least `Oldest`, and a start recorded `Oldest` in the folder.
So the first member that was rolled into a level-1 cluster would have lost its way back to 0.4.0, and then have found that no peer talks to it.

## What went

| commit | source lines added / deleted | test lines |
|---|---|---|
| "level: delete the branches for level 1 in writes, the bucket, backups and the controller" | 68 / 236 | 78 / 259 |
| "read: delete the sums of level 1, and the summaries that bridged a finalize" | 54 / 349 | 46 / 287 |
| "level: work only from level 2, and refuse an older folder until it is raised" | 158 / 34 | 137 / 43 |
| all | 280 / 619 | 261 / 589 |

The branches in rules, quotas and the store went with the changes to those, and are not counted. The saving is small: most branches were one condition.
The only large piece was a second way of adding, with summaries that outlived it. The thousands of lines that are about old releases read their data, and stay.

These look like leftovers, and are not:

- `Claim.Mended` is in log entries, and entries without it must replay as they did.
- A backup's description still says `streams`, and a read of a sum still has field 145, since 0.5.0 requires both.
- A node of 0.5.0 sends field 185 for a while after its own finalize. A gateway now ignores it. What it caches from those sums goes when the nodes' releases change.
- Gateways still supplement the receipts of 0.4.0's deletions, and end the OTLP series that 0.3.0 named. Both are about stored data.

## How a member knows that it must refuse

| option | why not |
|---|---|
| ask a peer | With every member stopped there is none, and a member must start alone. |
| read the folder's saved map | A node has it in one log and a controller in another, and both readers repair what they open. Each would need a second, read-only mode, for five releases. |
| **the folder's `level` file** | Chosen. Only level 2 and above write it, so a folder with an identity and no such file is older. It is read before anything is written. |

None of the others was built. The choice has a cost, which an older test showed: it removes the `level` file of a finalized node and expects the node to start.
A lost file now looked like an old folder. So the record is kept twice, as the identity is, and a damaged file counts as level 2.
A folder of 0.5.0 that has lost its only record, or has never joined a cluster, is still refused. The flag is harmless there.

## The explicit way

| option | |
|---|---|
| a command that rewrites a stopped member's folder | It must run on each disk, which in Kubernetes takes a pod for each. |
| a flag on the controllers alone | A node would have to wait with its folder closed until a controller said so, which is a new state of the start. |
| **`--raise-level=2` on every member** | Chosen. It is one variable in a unit or a manifest. It names the level, so a flag that is left in place raises nothing at the next upgrade. |

Nothing checks that all members have stopped. If one is raised while the others run at level 1, each side counts the other as down.

`tidemark up` cannot roll, so it could have raised its folders unasked. It does not, since that would still end the way back in silence.
Folders of 0.3.0 and earlier need the flag too, although 0.5.0 took them without. One rule is easier to state, and they gain the same protection.
All go to level 2, and not to the newest, so that `upgrade finalize` is the only step that turns level 3 on.

## Checks

All ran on four cores of a loaded machine.

| check | result |
|---|---|
| a loaded cluster rolls from 0.5.0, back, forward, and finalizes | 4 of 4 runs, each about 19,000 requests with no failure |
| folders and a backup by each of the five real programs, and a bucket by the last two | whole |
| likewise a cluster of 0.4.0 that ran 0.5.0 and was never finalized | refused beside its running members, unchanged byte for byte, and whole once raised |

We had taken the fixture `v5.zip` for that of 0.5.0. A build in the middle of level 2 wrote it, so `v5-released.zip` now stands beside it.

CI builds 0.5.0 from git's history, and fails with a message in a shallow clone. A stored program would be 80 MB for each platform, and a skipped roll would pass unnoticed.
