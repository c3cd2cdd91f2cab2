# A flood that paused for five seconds became established (partly open)

**Found by** the model that listed the known bugs from the journal.

**How it showed.** After a pause of 5 s a flood's dashboard ranked with those that were open before it, so its return could slow or refuse them.

**Cause.** Anything became established once there had been room for more, 5 s after its first sight.

**Fix.** A text or dashboard that is refused while it makes a tenth of the demand stays fresh for five minutes.

**Test.** `TestAFloodThatPausesStaysFresh`.

**Attempts and guesses.** Marking all that was refused was put aside, since a cold start would leave every dashboard unprotected for five minutes.

Letting a query wait for 30 s or 60 s before anything is refused was tried for the cold start. Either fails four tests of floods, because queries then outwait their clients.
Until it has lasted, a burst that will clear looks like one that will not. The test's burst is 100 s of work for one core, and its clients give up at 30 s, so most of it would time out instead.

**Still open.** A flood that is spread over many dashboards and selectors looks like a cold start, and is not marked. A cold start that would take over 15 s is refused like a flood:
`TestKnownAColdStartIsRefusedWithNoFlood`. On a saturated gateway established dashboards slow to seconds, which has no test.

**Cost.** A heavy new dashboard that was refused is protected five minutes later.
