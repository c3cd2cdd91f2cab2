# A move ends

## The failure that was no cancellation

`TestAllThatWasReportedAsSavedSurvivesTheCluster` failed once with "the move was cancelled", just after an emptied node had caught up.
The guess was a freeze that timed out. **That was wrong: the move had never begun.** The kept logs had neither the controller's "widening a metric" for it,
nor any node's "was cancelled". Only one path prints "Widening b" and logs neither:

1. The controller sends Plan once, to the primary in its map. That node is handing the shard back, and does not commit it.
2. An entry with no reply may commit all the same, so the controller lists the move for four seconds.
3. The command gets 503 and looks at the status, so as not to widen twice. It takes the listed move for its own.
4. The move leaves the list, and the command says that it was cancelled.

The controller now repeats a step for 20 s, at whichever node leads the shard, and the command believes only a move that a node has reported. Either would have done.
`TestAMoveBeginsThoughItsFirstShardIsChangingItsPrimary` and `TestWidenAsksAgainIfNoNodeHasTheMoveThatTheControllerLists` show the two halves.

## An overload blocked its own cure

On 1,000 nodes the two largest metrics were never widened. Three rules threw a whole copy away, and the next began from nothing, into the same overload.

| was | is |
|---|---|
| A freeze of 3 s cancelled the move. | It is postponed. The next try may take 6, 12 and then 24 s, after as long a rest. |
| A call that failed for a minute cancelled it. | It is repeated, and `status` shows why. |
| Each source could ask for 20 slow catch-ups, so 16 sources that took turns at being slow made 320 rounds. | A try has 20 in all. |

| option | |
|---|---|
| **Number the tries of the switch** | Two steps, and a number in a last Load's cursor. Decide and Postpone race in the coordinator's log, as Decide and Cancel do. |
| Write to both layouts, so that nothing needs catching up | Not built. Refs, pairs, OTLP claims and deletions each assume one shard a series. Two shards could refuse different samples. |
| Switch one source at a time | Not built. Every read would need a version for each source. |
| Let a source thaw by itself | The simulator's planted bug "thawing without the coordinator": two shards take one series' writes. |

A target is *ready* once all its cursors are final, even if they are of different tries. To ask for equal tries looks safer, and is wrong: a late Freeze can raise one source's try
after the decision, and that target would then never open. The driver compares the tries, before it sends Decide.

Without a limit, a copy that fails for good would begin a period of its tap at each try, with every series that is written. So a tap keeps 32 periods, and the source then sends a superset.

The simulator runs its faults over moves that retry, with a planted bug that decides a void try. With last Loads of ten seconds, the third try switches, and history is copied once.

## What is left

- While a catch-up takes over 24 s, no switch is tried, and the move waits with that in `status`. A catch-up sends each series that
  was written, so this needs a source that is written faster than one core copies it. So [large metrics begin wide, or move early](first-scrape.md).
- A deletion still cancels a move, and so does a target with no room.
