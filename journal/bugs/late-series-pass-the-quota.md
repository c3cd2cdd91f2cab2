# Late series take a tenant past its quota

**Open.** **Found by** the model that tried to break the changes to the quota.

**How it shows.** Under a quota of 100, three senders whose first requests were 0, 32 and 34 s old kept 300 series. [The count at a series' own time](backlog-meets-the-quota-of-the-present.md) caused that.
And after an outage of 75 s, 100 series that had been refused got in beside the 100 that seemed to have ended. That is older.
At feature level 1 each gateway judges late series by itself, and two let in 172.

**Cause.** A late series may have ended since, or may go on. It is let in on the first guess, and a live series is never judged again.

**Why it stays.** Counting the series that began since is what lost samples below the quota, which is worse. The fix to try is to judge a series again when it reaches the present. That needs a way to refuse a live one.

**Test.** `TestKnownALateSeriesIgnoresThoseThatBeganSince`.
