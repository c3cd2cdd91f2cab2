# An edit rewrites or drops the evaluations that rules owe

**Found by** the model that tested clients. A file was edited 5 s after an outage. The outage's 27 times got the new expression, a relabelled or moved rule had none of them, and a lowered threshold paged for the past.

**Cause.** A rule's progress outlasted an edit, but its text did not.

**Fix.** Each time is evaluated by the rules that the group had then. The owner keeps the earlier edition while some of its rules are behind, and saves it from level 2. Those rules stand in for their successors, so the rest of an edit takes effect at once.
A replay uses the edition of its times too, and readers in other groups wait for a moved rule's predecessor.

| not chosen | why |
|---|---|
| switching the whole group once all have caught up | One held rule would keep a new alert from running for the whole outage. |
| keeping editions in the namespace's register | Nothing there knows when they are no longer needed. |

**A mistake on the way.** A removed rule's replay has no times of its own. The check against running ahead took it for late, and voided the round in a loop.

**What is left.** An earlier rule that is stuck outside an outage is dropped, since the edit may be its cure. So is one whose alerts still fire 5 minutes after the edit. If no gateway runs the group at the edit, or its owner dies before its next save, nobody has the earlier edition.

**Cost.** While it is kept, each save of the state has the group's text. A deleted alert can go on firing for 5 minutes in an outage.

**Since then,** [each edit has a time](../edits-have-times.md), which ends the case of no owner.

**Tests.** internal/rules/ruler/editions_test.go.
