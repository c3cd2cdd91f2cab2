# Clients that never read a large error kept its memory

**Found by** the model that tested stress, as a variant of [stalled readers](stalled-readers-fill-memory.md).

**How it showed.** Fifty clients got a 422 that quotes two labels of 3 MB, and read nothing. A gateway with `--memory 256MiB` reached 626 MiB, and was still writing to all of them 80 s later.

**Cause.** Only a successful reply had a write deadline and was counted, and an error's text had no bound.

**Fix.** The text keeps its first and last 8 KiB, which a socket takes at once, and every error reply has a deadline. The expressions in an answer's trace now count too.

**Test.** `TestAnErrorReplyIsBoundedInSizeAndTime` fails without the bound, and without the deadline. The trace had no test, and now has a case in
`TestClientsThatStopReadingOrdinaryAnswersAreCutOffToo`, which fails if it is not counted.

**Cost.** A longer error differs from Prometheus' in its middle.
