# A local user could join an `up` cluster

**Found by** the model that tested suspects from the journal.

**How it showed.** Another user read `--realm` and `--controllers` with `ps`, started a gateway with them, and read and deleted data without a token.

**Cause.** With no secret, the realm was all that a member asked of a peer, and `up` passed it as an argument.

**Fix.** Given no secret, `up` makes a random one for each run, and passes it in the environment. Moving only the realm there was rejected: a member sends its realm in the clear
to whatever holds a peer's port.

**Cost.** The members of `up` encrypt their traffic on loopback too.

**Test.** `TestACommandLineDoesNotLetAStrangerIntoUp`.
