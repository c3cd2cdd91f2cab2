# A pair's 202 promised less than an acknowledgement does

**Found by** the model that led the round, by comparing the documents with the promises. It is fixed in part.

**How it showed.** I made the model of senders check after every sample that a success which queries have seen goes only as another replica's of that scrape is seen. 215 of the first 8,000 worlds failed.
The samples were still held or queued, and came back or were replaced later.

| cause | fix |
|---|---|
| When a late writer's first sample came, the draft closed and took all the standby's later samples with it. | The draft gives the series back to the writer, and stays until that has passed them. |
| A counter's true reset passed for a false one once the draft had seen eight rises after it. | A fall that the sample's own replica has shown is not judged again. |
| A sender that is no replica replaced a tentative sample with another value. Found by reading. | It gets a conflict, as for any stored sample. |

**Attempts.** Closing the draft and releasing again picked another standby where there are several.

**Tests.** `TestATentativeSampleGoesOnlyForAnotherOfThatScrape`, the model's usual worlds, and `TestAPlainSenderCannotReplaceATentativeSample`.

**Still open.** In 11 of 10,000 worlds a scrape is missing for a while, where the interval is [misjudged](pair-interval-misjudged.md): `TestKnownAScrapeIsMissingWhileTheIntervalIsMisjudged`.

A writer still gets 202, and a sample that got it can be replaced: `TestKnownATentativeSampleGets202AndMayBeReplaced`. That cannot go while a target's series are to agree. Let `b`'s first sample of `m_count` come.
In one history no other replica has the target, and the promise asks for 204. In the other, `a` has already been acknowledged for `m_bucket` on another shard, and its `m_count` is on the way. Then `b`'s must not stay.

**Cost.** A draft lasts for as many more scrapes as the standby was ahead.
