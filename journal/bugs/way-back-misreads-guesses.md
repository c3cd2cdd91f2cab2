# 0.4.0 takes a later backup's guessed ends for replicas

**Found by** a model that tested [the streams of guessed ends](otlp-canary-ends-live-series.md).

**How it showed.** 0.4.0 restored a backup that was made at level 2, and a replaced version counted twice for 60 s.

**Cause.** To 0.4.0, `~ended` and `~refuted` are replicas that sent stale markers.

**Not changed.** The way back is the backup from before the upgrade, and the manual now says so. A new version of the frame would make 0.4.0 refuse
a later backup, and so cost whoever needs one all its samples.

**Test.** None, since the reader is a released program.
