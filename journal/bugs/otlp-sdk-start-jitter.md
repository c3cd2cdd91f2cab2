# An SDK's counter whose start time wobbled became a new series at every point

**Found by** the model that tested the latest fixes to OTLP, with a sender of its own making. [The rule about overlapping counts](k6-otlp-merges-streams.md) had caused it.

**How it showed.** 40 points whose starts differed by microseconds made 36 series, and `sum` was 9150 for 600.

**Cause.** Any new start whose span overlapped another by over a minute was a second process at once.

**Fix.** Not if any two of the series' starts, the new one among them, are within a second. So a later outlier does no harm either. The rule was kept, since what it prevents is a wrong rate from real SDKs.

**Test.** Two cases of `TestWhichProcessesShareASeries`. The tester's script now gets one series and the right sum. It wanted a rate of exactly 1, where its control and 0.2.0 give 0.9999999999999999 too. A model that wrote neither it nor the fix checked that and gave it a tolerance of 1e-9. It then fails on 46ca7cb (36 series) and passes with the fix.

**Cost.** Two SDKs under one id that start within a second share their first points, as they did before that rule. A sender whose very first starts are a second or more apart, and that is over a minute old by then, is still parted.
