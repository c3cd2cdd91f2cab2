# Some limits refuse a query that Prometheus answers (open)

**Found by** the model that compared the documents with the promises. Each limit is the price of a fix, and taking it out brings back something worse.

| what is refused | without the limit | test |
|---|---|---|
| over 500 classes like `[^-]` in one request, such as 300 alternatives with two each. Since [choices that end alike are factored](../selecting.md#long-expressions), only if they all end differently | [every member compiles for minutes at each start](regex-in-plan-crash-loop.md) | [since fixed](../patterns-as-work.md): `TestHundredsOfDifferentChoicesWithWideClassesAreAnswered` |
| a made label of over 4 MiB, or seconds of matching in `label_replace` | [any amount of memory, and no timeout](label-replace-kills-gateway.md) | `TestKnownSomeQueriesThatPrometheusAnswersAreRefused` |
| times outside 1678 to 2262, where Prometheus' engine evaluates | its nanoseconds overflow | the same |
| a `lookback_delta` under 1 ms | [it means five minutes](sub-millisecond-durations.md) | `TestKnownALookbackUnderAMillisecondIsNotAnswered` |

**An attempt at the first.** The matcher for the 300 alternatives took 928 ms to compile. With each class written as `(?:[^-A]|(A))`, which matches the same, it took 11 ms; without the inner group, 981 ms.
So the limit could go if every matcher were compiled from such a text and kept its own. But PromQL's parser compiles what it reads, so each place that parses would have to swap the texts and keep their positions.
That decides which series any expression selects, and was not built. A higher limit only moves the refusal, and each 500 classes cost every member about a second at each start.

Nothing was tried for the other three.
