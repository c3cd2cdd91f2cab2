# After downtime, `retention --now` deleted nothing and `--yes` was due early

**Found by** the third model that tested the operator's tools.

**How it showed.** After two days off, a lowering was due 24 hours in the past, and a sample of 49 hours outlived `retention 1d --now`.

**Cause.** Both went by the cluster's clock, which makes up for downtime slowly, since downtime looks like a wrong date.

**Fix,** for the day to undo: a lowering is due a day after the machines' time. After long downtime it can come later than that, until the clock has caught up.

**A fix for `--now` was undone.** I let the command send its own clock's time, and the cluster's jump as far as that and every machine agreed. But the command often runs on the cluster's only machine.
The next tester set that one's date 30 days ahead, and `retention 14d --yes --now` deleted every sample (retention-now-wrong-clock-deletes-all).

**Why the command cannot simply delete.** Take a cluster of one machine that stops at noon on Monday. It starts, its clock shows noon on Wednesday, and `retention 1d --yes --now` comes.

1. It is Wednesday. Every sample is over a day old, and must go.
2. It is a minute past noon on Monday, and the date is wrong. The last day's samples must stay.

Disks, clocks and requests are the same bytes in both. To notice a jump of the wall clock helps only while a process runs through it. So the find's script, which wants the first outcome unasked, cannot pass without losing samples in the second.

**Fix.** Only the operator knows the date. While the cluster's clock is over ten minutes behind, `--now` changes nothing, exits with 2 and names the time before which samples would go. With that time as `--before`,
the cluster's clock moves up to match. A time is refused if the retention keeps earlier samples, or deletes later ones anyway. On real processes, after two days off that left exactly the one sample of three that was within a day,
and a start under a date 30 days ahead kept 100 of 100.

**Cost.** A script that gave `--now` after downtime, and got exit code 0 and less deleted, now fails. That the command needs a second step stays a known issue: `TestKnownRetentionNowNeedsTheOperatorsWordAfterDowntime`.

**Tests.** `TestALowerRetentionCountsFromTodayAfterDowntime`. `TestALowerRetentionUnderAWrongDateKeepsWhatItShould` now expects the refusal, and a floor that has not moved.
