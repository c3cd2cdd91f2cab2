# With no tokens, a page of another site reads everything

**Found by** the model that tested the walls between tenants. Under a name that led to 127.0.0.1, five of five routes gave data, a backup among them.

**Cause.** The check for DNS rebinding left reads out, and took a request with neither `Origin` nor `Referer` for no browser's. A page can choose to send neither.

**Fix.** A member with no tokens and no `--no-auth` answers 403 to any request whose `Host` is neither an IP address nor `localhost`. The check stands in front of the router, so no route can skip it, and it guesses nothing about the client.
A proxy that passes its own name on to such a member now needs `--no-auth` or tokens. The message says so.

**Test.** `TestWithNoTokensEveryRouteRefusesAForeignName` walks the routes of all three roles.
