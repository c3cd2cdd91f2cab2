# A suspect sender with many attribute names hangs its shard

**Found by** the model that tested limits.

**How it showed.** 20,000 names held a shard for over a minute.

**Cause.** A record bounds each label's values but not its labels, and each series copies it.

**Fix.** Past 128 names, a record keeps only its sender and the labels that all its series have. A label with the empty name says that any other may have any value.
In the script, another sender now waited 0 s.

**Cost.** This needs no level, since 0.4.0 decodes such a record. But it gives no warning for a selector on one of the dropped labels.

**Test.** `TestARecordOfManyLabelNamesIsBoundedAndMatchesThemAll`.
