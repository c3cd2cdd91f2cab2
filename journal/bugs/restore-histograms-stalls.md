# A restore of dense histograms beside their live writes stalled the nodes

**Found by** the second model that tested the operator's tools.

**How it showed.** A restore of 144,000 histograms, half a second apart, was unfinished after 70 s and 223 core-seconds, and live writes got 503. 0.2.0 took 9 s.

**Cause.** To look for a second replica, each run of 16 histograms decoded the 15 minutes on either side. Late histograms had become dearer to decode when their memory was bounded.

**Fix.** A run reads its own span, and goes further only if another sample lies within it, and only until it has eight neighbours on each side. The same restore took 7 core-seconds, in one run on a shared machine.
A lone sample takes the interval from those neighbours, and not from half an hour.

**Test.** `TestJudgingAHistoryReadsAboutItsOwnSize`.
