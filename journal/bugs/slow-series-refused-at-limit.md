# Known series with a long interval got 400 at the series limit

**Found by** the model that tested disks.

**How it showed.** While one target churned at the limit, the job's other targets, scraped every two minutes, lost half of their samples.

**Cause.** To be rid of ended series a node swept every 40 s, and any series retired after three sweeps. It then came back as new, and had no room. Descriptions, OTLP owners and a pair's held samples aged as fast.

**Fix.** Sweeps keep their period. To free memory sooner, the primary lists in the log the series that are over, each with its newest time, and a replica retires those that have had no sample since. A series is over if it has missed three samples after a stale marker, has a single sample that is five minutes old, or is a load of history; and if two searches 40 s apart both find that. One that an OTLP stream owns, or for which a standby holds samples, is never listed.

**Test.** `TestOnlySeriesThatAreOverRetireEarly` in internal/store, and `TestSeriesRetireOnTimeWhoeverLeads` in internal/write/host.

**Attempts and guesses.** `Vitals.Ended` was the hint, but it holds for a sender that is away for three intervals, whose known series would still be refused. It also rests on state that no checkpoint has, so replicas could not apply it alike.
The first rule knew history only by its age of three hours, so a restore would have waited 15 minutes for room in its last hours. A shard also marks the series whose newest sample a load gave it.

**Cost.** Series that stop without a stale marker, and all OTLP series, take memory for 10 to 15 minutes even when a node is full of them. Heavy churn of that kind reaches the ceiling of twice the limit sooner.
