# A wobbling start that repeated once made a series of each later point

**Found by** the model that tested the senders last, with a sender of its own making. It is what [an earlier fix](otlp-sdk-start-jitter.md) had left, and 0.2.0 is right.

**How it showed.** 40 points made 32 series, and `sum` was 9150 for 600.

**Cause.** A start that is heard again after another proved a second process, however near the two were.

**Fix.** Not if they are within a millisecond and the counts rise together.

**Test.** Two cases of `TestWhichProcessesShareASeries`.

**Cost.** Two SDKs under one id that start within a millisecond share a series for as long as they count alike.

**Still open.** A start that wobbles by more: `TestKnownAStartThatWobblesByOverAMillisecondSplitsItsCount`. Two processes that start within a second and count alike send the same, and are the likelier sender.
