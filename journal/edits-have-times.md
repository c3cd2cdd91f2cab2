# Each edit has a time

**The problem.** A group that was behind mixed its earlier rules into its latest text, and ran them on the latest's times. Only the owner that saw an edit knew the earlier text.
So an edit of the interval dropped what was owed (2 of 15 samples were recorded), and an edit between two owners gave the past to the new rules. It was the mechanism's third bug.

**The rule.** Each text runs as its own group, on its own times, until the next begins. An edit first stores the text that it replaces.

## Options

Only the first of each table was built. The others lost on reasoning.

| what moves from text to text | |
|---|---|
| **each rule, with its namesakes** | A held rule delays nothing else. Namesakes go together, since an edit may swap their IDs. |
| the whole group | It is the least code. But an alert that is added during an outage would wait for every held recording rule of its group, for up to two hours. |
| one worker and one state for each text | Alerts would pass between two registers, with no compare-and-set over both. |

| where the texts are kept | |
|---|---|
| **a register beside the namespace's** | 0.5.0 ignores it, and a deleted namespace is still empty. It is written first, so a failed edit leaves only an entry for a text that is still in force. |
| the namespace's register | One write. But a deleted namespace would not be empty, which the renaming of the default tenant relies on, and history would take the file's room. |
| a register for each text | Each leaves a tombstone for 30 days. |
| one for each tenant | Edits of different namespaces would contend. |

The texts in the state stay, for two reasons: 0.5.0 reads them there during a roll, and the register is bounded. So the change deleted the mixing, but the code has grown.

## What the oracle found

`TestRandomEditsUnderFaultsLeaveWhatPrometheusWouldIfReloadedAtEach` makes about 25 edits in 10 rounds of faults. They change intervals, expressions, labels and a group's name, and remove an alert and bring it back.
Every sample and every notification must equal those of Prometheus' rules, reloaded with `CopyState` at each edit. All older tests passed before any of these was mended.

| found | cause | fix |
|---|---|---|
| A reader in another group ran ahead. | The source had ended one text, and had yet to enter the next. | A rule that is behind bars its readers from the end of its text on. |
| Rules were over five minutes behind. | A rule's samples are told from a sender's by their times. Those of an earlier interval passed for a silent sender's, so the rule waited for itself, for twice the chained outages. | The replaced texts' times count too. |
| A later text evaluated the past. | "Stuck, so the edit is its cure" took one refusal after a long wait for stuck. | It takes 30 s of refusals outside any outage. |
| A resolution was dated before its firing. | A replay began one *new* interval back, before the evaluation that its alerts were from. | It begins no earlier than the rule is done. |
| A removed alert never finished its replay, and kept its successor from running. | The same sum, in the replay's end. | Likewise, and a rule that comes back waits for at most 5 minutes. |
| An alert fired one evaluation late. | Before it fires, it checks its unconfirmed times, and did so with the new expression. | That check stops at the edit. The replay covers the rest. |
| A sample of `ALERTS_FOR_STATE` was missing. | The alert had been removed and loaded again, and the old one's stale marker came before the new one's unwritten sample of that time. | The marker waits for it. |
| A worker spun. | A takeover's delay depends on the interval, so the round and the worker disagreed on the owner. | Both go by the latest text. |

## What is left

A gateway cannot follow an edit that it has not read, and its alerts must go on without shard 0. So an edit takes effect at its time, or when the owner reads it if that is later.
The simulation therefore edits only 1.5 s clear of an evaluation, and not while a gateway is cut off. Dating each edit a little ahead would close the first gap but not the second, and would delay every edit.
A group that is loaded and deleted before any gateway has run it leaves no samples.

Until the upgrade is finalized, an edit between two owners still gives the past to the new text, as in 0.5.0. That is not rare just after an outage of shard 0, since the first gateway to read it again takes every group.
The first form of the test of mixed releases edited at that moment, and saw a later text's samples in most runs on a busy machine. When it waited until both gateways had their groups, that fell to 1 of 17, whose cause was not found.
The test now edits at once again, and leaves that one check out. At level 2 only the simulation has it, with states in 0.5.0's form.
A second reader counted the runs that would fail it: 5 of 7 with 0.5.0 alone, whose known issues list this, 12 of 14 with both releases, and 0 of 7 at level 3. So the check cannot hold in that test.
`TestKnownAnEditBetweenTwoOwnersTakesThePastUntilTheUpgradeIsFinalized` keeps the bug in sight.
