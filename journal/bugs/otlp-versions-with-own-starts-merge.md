# Two versions side by side shared a series if each point had a start of its own

**Found by** the model that tested [my fix for upgrades](otlp-collector-upgrade-breaks-ratios.md), which caused it.

**How it showed.** With a sender of its own making, `sum` was 7 for 1014, and `rate` 102 for 2.

**Cause.** A start after the series' last sample was taken for a restart, so each point inherited the series.

**Fix.** A start within a millisecond of its point counts as none. And a version that returns after one sample of its heir turns the heir away for good.

**Test.** The case "with starts that move" of `TestWhichVersionsOfAScopeShareASeries`.

**Cost.** A version that was rolled back after one export is set apart if it comes again, as any new version was in 0.2.0.
