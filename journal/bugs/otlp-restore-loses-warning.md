# A restore lost the warning of a second OTLP writer

**Found by** the model that wrote [the warning](../otlp-from-the-point.md).

**How it showed.** A restored series had two writers' samples, and no answer said so.

**Cause.** Suspicions are a table in each shard, and a backup read only samples.

**Fix.** From level 2 a page has, for each suspect series, the times at which to mark it again. A restore sends those as claims, so they reach the right shard in any layout and for any tenant.
Copying the tables lost on paper, since a record stands for series that another layout puts on several shards.

**Test.** `TestARestoreKeepsTheWarningOfASecondWriter` compares each minute of two hours.
