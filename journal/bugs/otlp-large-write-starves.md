# A large OTLP request got 503 for as long as others wrote

**Found by** the model that tested clients.

**How it showed.** A request of 3.6 MB got 503 at once in 15 of 15 tries, beside 128 small writes a second.

**Cause.** It learns its size as it is decoded, and growing never waited. Such a request needed all of the write memory to be free at one instant. Remote write could meet the same, if it decoded to over four times its size.

**Fix.** A request that cannot grow gives back its share and queues for the whole of the new one. What it holds meanwhile is counted as for a slow body, so waiting cannot deadlock and is bounded.

**Test.** `TestALargeRequestWaitsForItsTurn`.

**Attempts and guesses.** Waiting only after the survey, as the report proposed, would have left unpacking and decoding to starve.

**Cost.** A write that cannot get its memory is refused after 15 s and not at once.
