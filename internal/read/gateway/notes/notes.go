// Package notes makes the warnings and infos of an answer, its notes, equal those of Prometheus' engine. That engine
// evaluates the whole query on the whole range at once, while a gateway evaluates leaves apart from the rest, and a range in
// pieces. The engine's texts depend on the order in which it meets the parts of a query, and some on all the steps together.
//
// So a Ledger keeps each note with its site, the node of the expression that raised it. Ledger.All then replays them in the
// engine's order.
package notes

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/split"
)

// A Ledger has what was raised above the leaves of one split, by site. The zero value is empty.
type Ledger struct {
	sites map[int]*entry
	texts [2]texts // of what functions have raised: warnings, and infos
	bytes int
}

type entry struct {
	own    annotations.Annotations
	blamed annotations.Annotations // by the operation above the site, or by the site's own
	fixes  []fix                   // in the order of time
}

// A fix is the info on all the histograms whose monotonicity one call has fixed at one step.
type fix struct {
	t    int64
	info error
}

// fixBytes is the memory of a fix, and noteBytes that of any other note besides its text. Both allow for copies.
const fixBytes, noteBytes = 160, 400

// Bytes returns about how much memory l takes. It never falls.
func (l *Ledger) Bytes() int { return l.bytes }

// Timed reports whether the text of a note counts and names the steps that raised it.
func Timed(note error) bool {
	return errors.Is(note, annotations.HistogramQuantileForcedMonotonicityInfo)
}

func (l *Ledger) at(site int) *entry {
	if l.sites == nil {
		l.sites = map[int]*entry{}
	}
	if l.sites[site] == nil {
		l.sites[site] = new(entry)
	}
	return l.sites[site]
}

// Raise takes what a function has raised at a step, and reports whether any of it is Timed. Those come in the order of time.
func (l *Ledger) Raise(site int, t int64, raised annotations.Annotations) (timed bool) {
	for text, note := range raised {
		e := l.at(site)
		if Timed(note) {
			e.fixes = append(e.fixes, fix{t, note})
			timed = true
			l.bytes = l.bytes + fixBytes
		} else {
			l.keep(e, text, note)
		}
	}
	return timed
}

func (l *Ledger) keep(e *entry, text string, note error) {
	if e.own[text] == nil && (reconciles(text) || l.textsOf(note).admit(text, &l.bytes)) {
		e.own.Add(note)
		l.bytes += noteBytes + 3*len(text)
	}
}

func reconciles(text string) bool {
	return strings.HasPrefix(text, annotations.MismatchedCustomBucketsHistogramsInfo.Error())
}

// Place takes what the engine's operators have raised, and finds the sites by the positions.
func (l *Ledger) Place(q *split.Query, raised annotations.Annotations) {
	for _, note := range raised {
		if errors.Is(note, annotations.SortInRangeQueryWarning) {
			continue // It follows from the times alone.
		}
		pos := positionOf(note)
		ofParam := errors.Is(note, annotations.InvalidQuantileWarning)
		site := len(q.Sites) - 1
		for i, s := range slices.Backward(q.Sites) {
			if agg, _ := s.Node.(*parser.AggregateExpr); (ofParam && agg != nil && agg.Param != nil && agg.Param.PositionRange() == pos) ||
				(!ofParam && s.Node.PositionRange() == pos) {
				site = i
				break
			}
		}
		l.at(site).blamed.Add(note)
	}
}

// Append takes over the ledger of the next piece of the range, which may begin with steps that l has.
func (l *Ledger) Append(next Ledger) {
	for i := range l.texts {
		for hash := range next.texts[i].counted {
			l.texts[i].count(hash, &l.bytes)
		}
	}
	for site, more := range next.sites {
		e := l.at(site)
		for text, note := range more.own {
			l.keep(e, text, note)
		}
		e.blamed.Merge(more.blamed)
		for _, f := range more.fixes {
			if n := len(e.fixes); n == 0 || f.t > e.fixes[n-1].t {
				e.fixes = append(e.fixes, f)
				l.bytes = l.bytes + fixBytes
			}
		}
	}
}

// All returns the annotations of q on the steps of a request that ends at end. They share nothing with l, and lack those
// that it has only counted.
func (l *Ledger) All(q *split.Query, steps leaf.Grid, end int64, ofPart func(int) annotations.Annotations) (all annotations.Annotations) {
	for i, s := range q.Sites {
		var own, blamed annotations.Annotations
		if part, ok := q.PartOf(s.Node); ok {
			own = partial.Locate(ofPart(part), s.Replaces)
		}
		if call, _ := s.Node.(*parser.Call); call != nil && strings.HasPrefix(call.Func.Name, "sort") && s.InRange(steps, end) {
			own.Add(annotations.NewSortInRangeQueryWarning(call.PositionRange()))
		}
		if e := l.sites[i]; e != nil {
			own.Merge(e.own)
			own.Merge(tally(e.fixes, s.Grid(steps)))
			blamed = withExtremes(e.blamed)
		}
		for _, some := range [...]annotations.Annotations{own, blamed} {
			for text, note := range some {
				if (!s.Bucketless || !reconciles(text)) && !l.textsOf(note).isCounted(text) {
					all.Add(clone(note)) // Of equal texts the last stays, as in the engine.
				}
			}
		}
	}
	return all
}

// tally merges the infos of a call's steps as the engine does: each into the call's own, and those into the result at
// every step. The two soon hold one object, so its count doubles from then on.
func tally(fixes []fix, steps leaf.Grid) (result annotations.Annotations) {
	if len(fixes) == 0 {
		return nil
	}
	var own annotations.Annotations
	for i := steps.Search(fixes[0].t); i < steps.N; i++ {
		for ; len(fixes) > 0 && fixes[0].t <= steps.At(i); fixes = fixes[1:] {
			if fixes[0].t == steps.At(i) {
				own.Add(clone(fixes[0].info))
			}
		}
		result.Merge(own)
	}
	return result
}

// withExtremes leaves of the warnings about the parameter of a quantile those for its least and greatest value.
func withExtremes(notes annotations.Annotations) (kept annotations.Annotations) {
	var values []float64
	var pos posrange.PositionRange
	for text, note := range notes {
		number, is := strings.CutPrefix(text, annotations.InvalidQuantileWarning.Error()+", got ")
		if v, err := strconv.ParseFloat(number, 64); is && err == nil {
			values, pos = append(values, v), positionOf(note)
		} else {
			kept.Add(note)
		}
	}
	least, greatest := 0.0, 1.0
	for _, v := range values {
		least, greatest = math.Min(least, v), math.Max(greatest, v)
	}
	for _, v := range values {
		if math.IsNaN(v) || v == least || v == greatest {
			kept.Add(annotations.NewInvalidQuantileWarning(v, pos))
		}
	}
	return kept
}

// Every annotation is a pointer to a struct, of a type that Prometheus does not export.

func positionOf(note error) posrange.PositionRange {
	return reflect.ValueOf(note).Elem().FieldByName("PositionRange").Interface().(posrange.PositionRange)
}

// clone is needed because both merging and printing modify an annotation.
func clone(note error) error {
	from := reflect.ValueOf(note).Elem()
	to := reflect.New(from.Type())
	to.Elem().Set(from)
	return to.Interface().(error)
}
