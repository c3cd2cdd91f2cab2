# Three small gaps in remote write

**Found by** the model that tested clients.

**How it showed.** A float displaced a histogram that came before it in the request, at the same time of the same series. A series of 128 labels and an empty one got 400. A description that eight others had pushed out was not kept when it was sent again.

**Cause.** A shard takes the floats of an entry first. Labels were counted before the empty ones were dropped. A gateway sent each description once in ten minutes, and a shard counted only its first mention between two sweeps.

**Fix.** The gateway rejects such a float. The decoders drop empty labels. A gateway that has seen over four descriptions of a family sends every mention, and each counts. A shard keeps a description until eight others have come three sweeps later, by when any gateway would have sent it again. It keeps at most 64 of a family, and a retention under 50 minutes shortens the sweeps.

**Test.** edges_test.go in internal/write/remotewrite, and `TestMetadataIsKeptOnceAndBounded`. Two tests that expected exactly eight now expect them once three sweeps have passed, and all until then.

**Attempts and guesses.** A gateway cannot know what the others have sent, short of sending every mention, and remote write 2.0 has one on each series.
A second look, with no code written, found the same. To the first gateway, the open test and `TestMetadataIsSentOnceUnderItsFamily` are one history: a mention, no news, and the mention again.
One test wants it sent and the other does not. So the shard keeps more instead.

**Cost.** One test of a bit for each float of a request that has histograms too, and one comparison for each label reference of 2.0. Not timed.
