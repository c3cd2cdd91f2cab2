# One client that stopped reading made other people's graphs time out

**Found by** the model that tested under stress.

**How it showed.** With one large answer unread and a second waiting, a graph of 50 series got 503 after its whole timeout.

**Cause.** Unsent answers shared one first-come semaphore, of which one could take all, and nothing ended a stalled client.

**Fix.** Answers of up to a sixteenth of the room have a quarter more to themselves. While any answer waits for room, clients that have taken nothing for 2 s are cut off.

**Test.** `TestAClientThatStopsReadingHoldsUpNobodyForLong`.

**Attempts and guesses.** Letting whatever fits pass would starve the largest answers.

**Cost.** A client that pauses for 2 s in a large answer loses it if another needs the room. One that reads slowly but steadily can still hold up other large answers for four minutes.
