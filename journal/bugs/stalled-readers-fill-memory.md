# Clients that stopped reading took a gateway to any amount of memory

**Found by** the model that tested under stress.

**How it showed.** Each client that asked for 11 MB of series and read nothing added 11 MiB, up to 2 GiB at the 174th.

**Cause.** A look-up's charge ended before its reply was sent. Only a matrix counted as an unsent answer, and only until the query's timeout. A write could block for four minutes.

**Fix.** Package `outlet` ties a charge to the end of the handler. Look-ups keep theirs until then. Vectors, views of the cache and answers joined from stretches count as unsent, once however many clients share them. Each part of a long reply has 20 s.

**Test.** `TestALookUpIsChargedUntilItsClientHasIt`, `TestAClientThatStopsReadingHoldsUpNobodyForLong` and `TestEachPartOfALargeReplyHasADeadline`.

**Attempts and guesses.** None failed.

**Cost.** Every answer is measured, which is a pass over its series. Large cached answers and instants now share the room for unsent answers.
