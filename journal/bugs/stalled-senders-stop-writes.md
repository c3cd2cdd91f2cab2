# Five stalled request bodies stopped all of a gateway's writes

**Found by** the model that tested under stress.

**How it showed.** Five senders sent the first bytes of their bodies and no more. Every other write got 503 for a minute.

**Cause.** A request reserved four times the size that its first bytes claim, and kept that while it waited for the rest.

**Fix.** A request whose body has not arrived within 250 ms gives back its share. What it has received is counted apart, up to half of the write memory, and it waits for a share again once the body is whole. OTLP reads its body in the same way.

**Test.** `TestStalledSendersHoldUpNoWrite`.

**Attempts and guesses.** A read deadline that requires progress was considered and left: one byte every few seconds defeats it, and it refuses honest senders on a bad link.

**Cost.** A timer for each write. Writes can hold half as much memory again. A compressed OTLP body is held whole before it is unpacked.
