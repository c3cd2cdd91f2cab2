package claims

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/evidence"
	"harborline.example/tidemark/internal/store/segment"
)

// That an OTLP series has ended is only a guess, so its stale marker never goes among the sender's samples. It goes to a stream
// with a dedup.Role, which reads, moves and backups treat like a replica's. So a point is stored whatever has been guessed, and
// one whose process ran at the marker's time takes the marker back.

const (
	// longestExportInterval is how many milliseconds after a guess a point can refute it.
	longestExportInterval = evidence.ApartReach
	// lookback is how long after its last sample a query finds a series.
	lookback = 5 * 60_000
	// usualExportInterval is the default of OpenTelemetry's SDKs.
	usualExportInterval = 60_000
)

// guessEnd ends a live series at t, if a query would find the series then.
func (c *claimant) guessEnd(slot uint32, t int64) {
	key := c.sh.Key(slot)
	seen := c.sh.ReadLocal(key, t-lookback, t)
	last := len(seen.T) - 1
	switch {
	case last < 0 || value.IsStaleNaN(seen.V[last]):
	case seen.T[last] == t:
		if c.claim.Variant == batch.Fingerprint(seen.V[last]) {
			c.putGuess(slot, dedup.Renamed, t)
		}
	case len(c.standingGuesses(key, seen.T[last]+1, t)) == 0:
		c.putGuess(slot, dedup.Ended, t)
	}
}

// guessVersionsEnd ends the series of a scope's other version if it has been silent since the claim's process began, or has
// missed an export. If that version is the later one, it ends the claim's own series.
func (c *claimant) guessVersionsEnd(slot uint32, began int64) batch.Cause {
	if c.IsOld() {
		return c.guessOldVersionsEnd(slot, began)
	}
	times := c.timesOf(slot, c.t-3*lookback, c.t+lookback)
	if len(times) == 0 {
		return batch.Found // Its exports may be on their way.
	}
	last := times[len(times)-1]
	overdue := max(last, began) + exportInterval(times)*3/2
	switch {
	case times[0] > c.t+longestExport:
		return c.guessOwnEnd(slot)
	case last >= c.t:
	case last < began:
		return c.guessEndAtFirstExport(slot, last, began, min(c.t, overdue))
	case len(c.standingGuesses(c.sh.Key(slot), last+1, c.t)) > 0:
	case overdue <= c.t && !c.sharedExport(last):
		c.guessEnd(slot, overdue)
	}
	return batch.Found
}

// guessEndAtFirstExport ends a series whose last sample precedes the claim's process, where that process first exported, or else at
// latest. It returns batch.Taken if only another shard can tell when that was, as with a sender that has no instance.
func (c *claimant) guessEndAtFirstExport(slot uint32, last, began, latest int64) batch.Cause {
	standing := c.standingGuesses(c.sh.Key(slot), last+1, c.t)
	if len(standing) == 0 {
		c.guessEnd(slot, c.firstExport(began, latest))
	}
	_, isHere := c.sh.Find(segment.KeyOf(c.claim.Labels))
	isSettled := len(standing) > 0 && slices.Min(standing) != latest // A second try of this claim finds its own guess at latest.
	if isHere || isSettled || last+lookback <= began {
		return batch.Found
	}
	return batch.Taken
}

// sharedExport reports whether the claim's series was in the export that had another version's sample at t. With no start time,
// that is the only sign that one process has both versions.
func (c *claimant) sharedExport(t int64) bool {
	return c.claim.Start == 0 && c.firstExport(t-longestExport+1, t+longestExport) < t+longestExport
}

// guessOwnEnd ends the claim's series at the first sample of another version, if it has been silent since that one's process began.
// It returns batch.Taken if that process began after the claim's point, whose series may be on other shards.
func (c *claimant) guessOwnEnd(successor uint32) batch.Cause {
	if !c.writers.Has(successor) { // Only a point's lead has them.
		return batch.Found
	}
	began, first, found := c.writers.bySlot[successor].FirstAfter(c.t)
	if !found {
		return batch.Found
	}
	own, isLive := c.sh.Find(segment.KeyOf(c.claim.Labels))
	if isLive && len(c.timesOf(own, began, first+lookback)) == 0 {
		c.guessEnd(own, first)
	}
	return batch.Taken
}

// firstExport returns the time of the first sample in [mint, maxt] of the claim's series, or else maxt.
func (c *claimant) firstExport(mint, maxt int64) int64 {
	if own, isLive := c.sh.Find(segment.KeyOf(c.claim.Labels)); isLive {
		if times := c.timesOf(own, mint, maxt); len(times) > 0 {
			return times[0]
		}
	}
	return maxt
}

// timesOf returns the times of a live series' samples in [mint, maxt].
func (c *claimant) timesOf(slot uint32, mint, maxt int64) []int64 {
	return c.sh.ReadLocal(c.sh.Key(slot), mint, maxt).T
}

// exportInterval returns the longer of the last two gaps, since a process exports once more as it stops.
func exportInterval(times []int64) int64 {
	n := len(times)
	switch n {
	case 1:
		return usualExportInterval
	case 2:
		return times[1] - times[0]
	}
	return max(times[n-1]-times[n-2], times[n-2]-times[n-3])
}

// refuteGuesses follows a point that has been stored in a series with streams. A collector makes start times up, so a scraped one proves nothing.
func (c *claimant) refuteGuesses() {
	if c.claim.Has(batch.Scraped) || value.IsStaleNaN(c.v) {
		return
	}
	if c.IsOld() {
		c.refuteOldGuess()
	}
	for _, t := range c.standingGuesses(c.series.Key, max(c.claim.Since, c.t-longestExportInterval), c.t+longestExport-1) {
		if c.refutes(guess{c.ref.Slot(), t}) {
			c.putGuess(c.ref.Slot(), dedup.Refuted, t)
		}
	}
}

// guess is a guessed marker of a live series.
type guess struct {
	slot uint32
	t    int64
}

// refutes reports whether the point's process ran at the time of a guess, which is not before its start.
func (c *claimant) refutes(g guess) bool {
	switch {
	case g.t == c.t, g.t < c.t && c.claim.Since != 0:
		return true
	case g.t > c.t && !c.sh.Labels(g.slot).Has(batch.ScopeNameLabel): // Another scope of its export had this name before the upgrade.
		return true
	}
	times := c.timesBefore(g)
	n, _ := slices.BinarySearch(times, c.t)
	if g.t > c.t { // It is part of the export that caused the guess, or else the old process's last.
		return n == 0 || times[n-1] < c.claim.Since
	}
	// With no start time, a point after a missed export may be another process's, as after a rollback.
	last, interval := g.t, int64(usualExportInterval)
	if n > 1 {
		last, interval = times[n-1], times[n-1]-times[n-2]
	}
	return c.t < last+interval*3/2
}

// timesBefore returns the times of the series' last two samples up to a guess. It reads them once for an entry.
func (c *claimant) timesBefore(g guess) []int64 {
	times, known := c.beforeGuess[g]
	if !known {
		times = c.timesOf(g.slot, g.t-longestExportInterval, g.t)
		times = slices.Clone(times[max(len(times)-2, 0):])
		if c.beforeGuess == nil {
			c.beforeGuess = map[guess][]int64{}
		}
		c.beforeGuess[g] = times
	}
	return times
}

// standingGuesses returns the times of a series' guessed markers in [mint, maxt] that have not been refuted.
func (c *claimant) standingGuesses(series segment.Key, mint, maxt int64) []int64 {
	read := func(role dedup.Role) []int64 {
		return c.sh.ReadLocal(guessesOf(series, role), mint, maxt).T
	}
	guesses := slices.Concat(read(dedup.Ended), read(dedup.Renamed))
	if len(guesses) == 0 {
		return nil
	}
	refuted := read(dedup.Refuted)
	return slices.DeleteFunc(guesses, func(t int64) bool { return len(segment.TimesWithin(refuted, t, t)) > 0 })
}

// putGuess stores a stale marker in a live series' stream for a role.
func (c *claimant) putGuess(slot uint32, role dedup.Role, t int64) {
	c.sh.PutMarker(c.sh.Stream(slot, role.Name(), t), t)
}
