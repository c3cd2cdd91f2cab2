# An old version's marker takes the place of its late point

**Found by** the model that tested the other testers' leads.

**How it showed.** A process's last export got 400.

**Cause.** The marker is an ordinary sample, a second before the new version's first point.

**Fix.** The marker has [a stream of its own](otlp-canary-ends-live-series.md).

**Test.** `TestAnOldVersionsLatePointIsStored`, in both orders.
