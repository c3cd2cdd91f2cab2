# A command's form has no bound, and leaves files

**Found by** the model that tested the walls between tenants. Multipart forms from one team's admin token took a gateway of 512 MiB to 1,097 MiB, and left 300 MiB of files.

**Cause.** Only reads parsed their forms within a limit. A command's handler called `FormValue`, which spills a large part to a file. It did so on a copy of the request, so the server never removed that file.

**Fix.** The router parses every command's form as it does a read's: in memory, counted while it arrives and while it is used, and up to 1 MiB. An operator's route takes 4 MiB, for a restore's lists. A route that bounds its own body must say so with `api.Upload`, so a new route is bounded unless its author decides otherwise.

**Test.** `TestACommandsFormIsBoundedAndLeavesNoFile`.
