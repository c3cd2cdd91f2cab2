# After a restore another OTLP stream took a series over

**Found by** the model that tested suspects from the journal.

**How it showed.** Two scopes had a counter of one name. In the restored cluster the second was heard first, and an increase of 38 read 1,000,038.

**Cause.** A backup has samples and no owners, so the series went to the first who asked. A series that had retired was as free.

**Fix.** A shard that has samples of a series and no owner answers that it is unsure. The gateway asks the shards of the stream's own series whether those exist, and a stream that has one stays in it.

**Test.** `TestAStreamKeepsItsSeriesWhenTheShardsForget` and `TestSendersKeepTheInvariants` in internal/write/otlp.

**Attempts and guesses.** Owners in the backup would help neither older backups nor retired series. A stream that was never heard before can still take such a series, as it can any free one.

**Cost.** Two more rounds, and up to two more shards, for the first point of a series after a restore or a pause.
