# A restore left out a lone sender's samples beside its own that the backup lacked

**Found by** the model that tested the operator's tools. 0.2.0 had it too.

**How it showed.** A backup, a mistaken deletion, a few late samples, and a restore: 12 of 200 gauges lost a sample with exit code 0, and a series of eight lost two. Two backups into a new cluster did the like.

**Causes.** A sample exactly on the stored ones' beat counted as the same sender's only if one of them came before it. So a gauge's sample just before the first was judged by its value.
And where every second sample of a short run was stored, the interval was taken for twice what it was.

**Fix.** One neighbour on the beat is enough, as that model proposed. In a backup's own cluster, with no pair writing and nothing loaded nearby, samples exactly midway are the same sender's too.

**Test.** `TestARestoreLeavesNothingOutBesideItsSendersLateSamples`, which fails without the fix. The script passes, also with `--window`.

**Cost.** A replica that scrapes half an interval away was then doubled, so the second rule [was narrowed](restore-doubles-half-beat.md).
In another cluster the second cause [stays open](import-source-not-on-record.md).
