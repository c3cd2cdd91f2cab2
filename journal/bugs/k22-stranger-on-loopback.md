# Members that were started by hand on loopback took in a stranger

**Found by** an earlier model, which noted it in the documents.

**How it showed.** A controller, a node and a gateway ran with no secret. A gateway that the user `nobody` started with their controller's address became ready, and so could read and delete without their tokens.

**Cause.** With no secret a member asked nothing of a peer, and every user of a machine can reach its loopback ports.

**Fix.** With no secret, each side of a connection asks the kernel whose socket the other end is, and hangs up unless it is its own user's. The caller checks too, since a stranger can take the port of a member that is down.
Where the system does not say, as on macOS, a user's members share a secret in that user's configuration folder.

**Test.** `TestWithoutASecretOnlyOneUsersProcessesTalk`, `TestACallerThatHasHungUpIsNobodys` and `TestAUsersMembersThatStartTogetherShareOneSecretThatOthersCannotRead`. The case above was run again with real users, over IPv4 and IPv6. Nothing was run on macOS.

**Attempts and guesses.** The secret file alone was written first. It needs a writable home, which services often lack, and encrypts what never leaves the machine. Proving the secret and then going on in the clear lets
whoever holds a peer's port pass the proof along. `/proc/net/tcp` costs a line for every socket of the machine at each connection.

**Cost.** Four system calls on each side of a new connection. Members of different users need a secret.
