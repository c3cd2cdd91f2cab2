# Among processes with equal resources, a retry was seldom stored twice

**Found by** me, by running `TestSendersKeepTheInvariants` on 4,000 seeds in place of 120. Up to five fail, some only if two requests race. All have two lines of processes with equal resources, and points out of order.

**One cause, fixed.** A process's point from a time that the shard had forgotten was set apart, and its later point in the same request was not. The retry of the first then fell within a known life.
It now asks where that process has been. `TestARetryFromAForgottenTimeIsStoredOnce` fails without that.

**Still open.** I took that for the whole cause, but four of the seeds still fail. In two a retry is stored twice, after a restart or a restore of the shard, and in two a series has two processes by turns for a point.
I traced the verdicts of the first two, and did not find what changes them. `TestKnownARetryAmongTwinsIsSeldomStoredTwice` plays one of them in a fixed order.
