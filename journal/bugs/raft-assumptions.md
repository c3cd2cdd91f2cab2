# The controller assumed three things that hashicorp/raft does not promise

**Found by** a model that read the code beside the library. None had shown in a run.

| assumption | what could follow | fix |
|---|---|---|
| `Stats()` has the log's end under fixed keys | A renamed key would read as an empty disk, on which votes and the founding of a group depend | The end is read from the log and snapshot stores |
| `Restore` may merge | A follower kept a later clock and notes that the snapshot lacked | It starts from nothing |
| `Apply` may skip a damaged entry | A follower stayed behind until the next term, and saved that state in snapshots. A leader could send the entry on | Every command is verified as it is read from disk. At a damaged one the member sets its log aside and catches up, as with an unreadable file |

Stopping in `Apply` would have been simpler. But if the damage is on the leader's disk, a follower would then empty itself and be sent the same entry, over and over.

An entry that is sound but does not follow from the state is still rejected, by every member alike. It now leaves the notes alone too.

**Cost.** One flipped bit empties a controller's log. A lone controller then takes the map and the plan from the nodes, and loses the planner's notes and the archive of plan changes.

**Tests.** `TestTheLogsEndIsKnownWhenOnlyASnapshotHasIt`, `TestASnapshotLeavesNothingOfTheStateBeforeIt`, `TestAFollowerWithADamagedEntryCatchesUpFromItsLeader`, `TestAnEntryThatRotsUnderARunningMemberIsNeverReadOut`.
