# One step a line

## The problem

Of 15 files drawn at random, a model that had not seen the project could follow seven at once, and three not at all. The commonest causes were
mechanical: `if` headers that hid an unrelated call, conditions that mixed `&&` with `||`, several facts in one assignment, and private words.

## What we did

Throwaway programs rewrote the syntax trees before any other work began, so that no branch had to be merged across the change.

| rewrite | places |
|---|---|
| a statement moved out of an `if` header | 1,066 |
| the same for `switch` | 16 |
| brackets where `&&` meets `\|\|` | 379 |
| a parallel assignment split | 819 |
| identifiers renamed, such as `Reign` to `Ballot`, `shun` to `fence` and `patience` to `timeout` | 1,145 |

The renaming checked that each identifier was bound to the same declaration afterwards. All tests passed after the pass.
The program left four headers as they were.

Nobody has drawn 15 files again, so the gain in readability is not measured.
