# A wobbling start that repeated once made a series of each later point

**Found by** the model that tested the senders last, with a sender of its own making. It is what [an earlier fix](otlp-sdk-start-jitter.md) had left, and 0.2.0 is right.

**How it showed.** 40 points made 32 series, and `sum` was 9150 for 600.

**Cause.** A start that is heard again after another proved a second process, however near the two were.

**Fix.** Not if they are within a millisecond and the counts rise together.

**Test.** Two cases of `TestWhichProcessesShareASeries`.

**Cost.** Two SDKs under one id that start within a millisecond share a series for as long as they count alike.

**Still open, with no fix possible.** A start that wobbles by more. One process sends the counts 0, 1, 2 and 3 with the starts 5, 6, 5 and 6 s. Or two began at 5 and 6 s, and send 0 and 2, and 1 and 3.
The requests are equal, and the sum is 3 or 5. Replicas that start together are the likelier sender. `TestKnownAStartThatWobblesPassesForASecondWriter` has them.
