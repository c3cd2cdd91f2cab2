# `scripts/fleet restart` hung if TLS was given by flags

**Found by** a model that tested the manual, and one that followed leads.

**How it showed.** The first member restarted, and the script then waited in silence.

**Cause.** It chose `https` only from the variable, so it polled a TLS port in plain HTTP.

**Fix.** It looks at the flags too.

**Test.** `TestTheFleetScriptRestartsAMemberThatHasTLSByFlags`.
