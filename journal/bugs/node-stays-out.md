# Three faults of one disk kept a node out until an operator came

**Found by** the model that tested disks.

| fault | cause | fix | test |
|---|---|---|---|
| a start on a full XFS disk ended the process | the store removed `tmp` and had to make it again | it is made when it is needed | `TestCheckpointsOutliveTheTemporaryFolder`; the full disk itself was tried only with the script |
| the folder was emptied under the process, and every append failed for ever | its folders are made only at a start | the node looks for them each second, and starts afresh within the process | `TestANodeWhoseFolderIsEmptiedUnderItStartsAfresh` |
| a flipped bit in `identity` ended every start | there was one copy | there are two | `TestADamagedIdentityIsTakenFromItsCopy` |

Making the folders again in place would have left the node vouching for files that were gone. A read error in `identity`, `member.base` or `member.log` counts as damage too. No cost.
