# A new leader lists fewer of a version's changes

**Found by** the model that listed the promises: two pages disagreed on whether `plan changes` lists all.

**Cause.** The plan's history has ten changes of each kind. The rest are in the memory of the leader that made the version. Its successor can list only those that the summaries still show, and says how many it lacks.

**Open.** A fix has to store up to 10,000 changes for each of 100 versions, either in the plan, which every member holds, or in a further part of the controllers' state. Neither was tried. `TestKnownANewLeaderListsFewerChanges`.
