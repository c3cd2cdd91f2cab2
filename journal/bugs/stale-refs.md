# A gateway's refs named other series after data folders were put back

**Found by** the model that tested suspects from the journal (K2).

**How it showed.** Controllers and nodes were put back to a copy while a gateway ran on. 167 of its next 200 samples went into another job's series, with 204.

**Cause.** A ref's generation came from the epoch and the count of sweeps, and two starts from one copy open the same epoch.

**Fix.** A primary stamps each entry that defines series with a salt, which is random for each copy of the shard that it opens, and the generation is XORed with it. A shard can only go back by being opened again. The gateway's old ref is then unknown, and it sends the labels.

**Test.** `TestARefFromBeforeARestoreNamesNoOtherSeries` in internal/write/host, and `TestHistoriesThatGoOnFromOneStateGiveDifferentRefs` in internal/store.

**Attempts and guesses.** Dropping refs when the map does not follow was put aside: the gateway can write before it hears of the map. A hash of the labels in the ref would undo the one-byte header of a scrape's samples.

**Cost.** Between two primaries, generations differ by chance and not by construction: a stale ref whose slot is taken again matches once in 2^32. An entry pays up to three more bytes where neighbouring samples' series were born under different primaries.
