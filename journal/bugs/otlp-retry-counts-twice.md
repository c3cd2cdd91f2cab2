# An OTLP request that was sent again was stored twice

**Found by** the model that checked the record of requests.

**How it showed.** A job with no instance id ran three times, and an export of its first run came again. A sum of 20 read 40.

**Cause.** A shard knew the present start time and the one before. Any other passed for a process that runs beside the first.

**Fix.** A shard keeps the span of each of the last 16 processes, and turns a point away only if its span overlaps another. For an older point it looks whether it has that very sample, and the gateway looks whether the process has a series of its own. [otlp-identity.md](../otlp-identity.md) has the design.

**Test.** `TestWhichProcessesShareASeries`, `TestSendersKeepTheInvariants` and `TestStreamsKeepTheSeriesThatTheLastReleaseGaveThem` in internal/write/otlp.

**Attempts and guesses.** An equal sample is no proof of a repeat, since two scopes of one export share timestamps and often values. My first version stored a repeat twice across the upgrade from 0.2.0, in two ways. Reading found one, and a run of real processes under kills and pauses found the other.

**Cost.** 40 bytes for each process that a live series remembers, and two more rounds for a point that its shard cannot place.
