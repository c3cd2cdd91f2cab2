# A slow client is cut off when others need its memory (open)

**Found by** the model that compared the documents with the promises, by which every reply in a flood is 2xx or 503, and a client has a minute for its request.

**How it shows.** A client that reads a large answer slowly or pauses for 2 s loses it while others wait for that room. The oldest of over 32 MiB of long requests that are still arriving is ended early.

**Cause.** The fixes for [stalled readers](steady-reader-holds-room.md) and [stalled forms](stalled-forms-fill-gateway.md). A reply whose status has gone out cannot become a 503.

**Attempts and guesses.** Those two files have them. Until it goes on, a slow client cannot be told from one that has stopped. To keep both takes unbounded memory, or lets a few of them refuse everybody else.
Answers could wait on the gateway's disk, as bodies of writes do. That was not built.

**Tests.** `TestKnownAClientThatStillReadsIsCutOffForOthers` and `TestKnownALongRequestIsCutOffForNewerOnes`.
