# Notes of rewrites: keys in a bounded list

**Problem.** A shard notes each series that gets a sample other than by an append, so that summaries and panes can repair what they have computed. Each note held a copy of the series' labels, for three sweeps, and checkpoints saved them.
With cAdvisor's labels that is about 900 bytes for a series that itself counts 130. One late scrape, an import or a sender's return makes a note for every series.

**Who reads them.** Only a summary's feed, at least every 5 s, and the panes of long quantiles. Both begin at a position of the shard's present opening. Result caches and saved steps use `Oldest`. So nothing ever read a saved note, and almost nothing reads one older than 5 s.

| option | bytes for each late series | why not |
|---|---|---|
| count the notes | 900 | The limit would fall sevenfold at one late scrape. |
| a slot in place of the labels | 32, calculated | Unbounded for 15 minutes, and a slot says nothing once its series has retired. |
| no notes, only `Oldest` | 0 | One late sender would have every group of its metrics computed again at each read. |
| forget when full | 6 | The feed is lost, so a backlog would cost a day's summary its coverage again and again. |
| **keys, and one range when full** | 7, measured after a checkpoint | |

**Decision.** A note is a key, a range and an index. Its labels are built when it is read, from the live series, from limbo or from a catalog. A shard has room for 256 notes and one for every eight series, up to 32,768.
When that is full each series' notes are joined, and then the metrics with most drop their oldest. A reader that has missed those gets one range, and a summary marks it dirty in every group.
That is enough because a series that was live at the note has a group: its birth and its retirement reach the feed as events.

A retired series can change too, when another series of its pair's kin or histogram is written. It may have no group, so if such a note is dropped the feed is lost, as it was for any forgotten note.

The range of the dropped notes only grows while a backlog lasts. Its start is therefore raised to `Oldest` for the reader's position.

**Saved notes.** Checkpoints have none now. Release 0.6.0 reads a state without the section, so no feature level is needed. Its own states may hold hundreds of megabytes of notes, so a state is decompressed as a stream, and that section is never in memory.

**The same mistake elsewhere.** The event `Surprise`, which each returning series makes, also copied the labels until every feed of the shard had passed it. It now points into the shard's text, as a retirement does.

**Cost.** When over about a sixteenth of a shard's series are late within one visit of a feed, all groups of their metrics are repaired over that range.
