# A restore failed if its first connection was reset

**Found by** a model that tested the fixes to loads, once.

**Cause.** A command's first request was never repeated, so that a wrong `--url` fails at once. A restore of several tenants had such a request for each, so one refusal could leave a tenant out, with exit code 1.

**Fix.** A first request whose connection is made and then dropped gets four tries, in `backup`, `import` and both kinds of `restore`. Once a gateway has answered, no request counts as the first.

**Cost.** A wrong port that drops connections fails after four tries, not one.

**Test.** `TestAFirstRequestIsRepeatedOnlyAFewTimesIfItsConnectionIsReset`.
