# A restore or an import into a pair's series lost its last sample

**Found by** the model that tested the last fixes for pairs. [An earlier fix](pair-restore-revives-tentative.md) caused it.

**How it showed.** After the interval was raised from 15 s to 60 s, 20 of 21 deleted samples were restored, with exit code 0. A last `up` of 0 went the same way.

**Cause.** The last sample of a load was taken for a tentative one that had given way if a stored one followed within half of today's interval.

**Fix.** The load's own interval counts if that is shorter. And the sample before must be stored already, since otherwise the range was deleted or is new.

**Cost.** A restore of a deleted range can bring back a tentative sample at the backup's end.

**Test.** `TestALoadIntoAPairsSeriesKeepsItsLastSample`.
