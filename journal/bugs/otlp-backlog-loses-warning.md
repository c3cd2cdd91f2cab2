# Two OTLP writers' backlogs gave a wrong sum with no warning

**Found by** a model that tested [the end of that warning](otlp-warning-never-ends.md), which caused it.

**How it showed.** After an hour's outage, the queue of the process that was set apart drained first. A shared gauge read 10 for 510, with no warning for 41 minutes.

**Cause.** That process passed for alone, and the other's late points were no sign.

**Fix.** A point is a sign if a process that is apart began before it and has been heard since. So whichever backlog comes second marks the time.

**Test.** `TestTwoWritersBacklogsWarnInEitherOrder`.
