# 0.4.0 takes a later backup's guessed ends for replicas

**Found by** a model that tested [the streams of guessed ends](otlp-canary-ends-live-series.md).

**How it showed.** 0.4.0 restored a backup that was made at level 2, and a replaced version counted twice for 60 s.

**Cause.** To 0.4.0, `~ended` and `~refuted` are replicas that sent stale markers.

The model that tested upgrades reported the same of a backup at level 1. OTLP makes no guess at that level, but a restore stored a later backup's streams there.

**Fix.** Those streams go in frames that 0.4.0 skips. Beside them are plain stale markers for the ends that queries show. A restore takes the streams at level 2, and otherwise the markers.

**Wrong guess.** This was first left open, since a new version of the frame would make 0.4.0 refuse the whole backup. But it already skips one version.

**Tests.** `TestARestoreKeepsGuessedEnds`. The program 4c8455b0 also restored such a backup, and counted a replaced version and a canary as the source did at all 21 steps.
