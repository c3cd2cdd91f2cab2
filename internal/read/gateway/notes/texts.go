package notes

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/util/annotations"
)

const (
	// MaxListed is how many warnings, and how many infos, an answer lists. It is the number in Prometheus' HTTP API.
	MaxListed = 10
	// maxKept leaves that many although the pieces of a range keep different ones.
	maxKept = 4 * MaxListed
	// hashBytes is the memory of a text that is only counted.
	hashBytes = 24
)

// texts has the different texts of one kind of note. A function can raise a new one for each series and step, of which an
// answer lists a few and counts the rest. So all but the first are only hashes.
type texts struct {
	kept    map[string]struct{}
	counted map[uint64]struct{}
}

func (l *Ledger) textsOf(note error) *texts {
	if errors.Is(note, annotations.PromQLInfo) {
		return &l.texts[1]
	}
	return &l.texts[0]
}

// admit reports whether notes with a text are kept. If not, it counts the text.
func (ts *texts) admit(text string, bytes *int) bool {
	if _, kept := ts.kept[text]; kept {
		return true
	}
	if len(ts.kept) == maxKept {
		ts.count(xxhash.Sum64String(text), bytes)
		return false
	}
	if ts.kept == nil {
		ts.kept = map[string]struct{}{}
	}
	ts.kept[text] = struct{}{}
	return true
}

func (ts *texts) count(hash uint64, bytes *int) {
	if ts.counted == nil {
		ts.counted = map[uint64]struct{}{}
	}
	before := len(ts.counted)
	ts.counted[hash] = struct{}{}
	*bytes += (len(ts.counted) - before) * hashBytes
}

func (ts *texts) isCounted(text string) bool {
	if len(ts.counted) == 0 {
		return false
	}
	_, counted := ts.counted[xxhash.Sum64String(text)]
	return counted
}

// Whole reports whether All leaves out nothing.
func (l *Ledger) Whole() bool { return len(l.texts[0].counted)+len(l.texts[1].counted) == 0 }

// List returns the warnings and infos of an answer, given what All has returned.
func (l *Ledger) List(all annotations.Annotations, query string) (warnings, infos []string) {
	warnings, infos = all.AsStrings(query, MaxListed, MaxListed)
	keptWarnings, keptInfos := all.CountWarningsAndInfo()
	return l.texts[0].recount(warnings, keptWarnings, "warning"), l.texts[1].recount(infos, keptInfos, "info")
}

func (ts *texts) recount(listed []string, kept int, kind string) []string {
	if len(ts.counted) == 0 {
		return listed
	}
	n := min(kept, MaxListed)
	return append(listed[:n], fmt.Sprintf("%d more %s annotations omitted", kept-n+len(ts.counted), kind))
}
