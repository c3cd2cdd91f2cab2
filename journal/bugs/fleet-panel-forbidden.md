# A tenant's status page failed to load the fleet

It was among the README's known issues. With a bound token, two panels got 403.

**Cause.** The page always asked for the operators' route, and showed its refusal as an error.

**Fix.** It hides those panels when the token does not open them.

**Tests.** `TestATenantsStatusPageGoesWithoutTheFleet`
