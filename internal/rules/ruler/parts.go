package ruler

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/register"
)

const (
	// These keep each log entry and the queue of puts short, so that beats and other groups get their turns.
	maxPartBytes, concurrentParts = 4 << 20, 4
	// maxStateBytes is more than the alerts and results that fit in a large gateway take when they are compressed.
	maxStateBytes = 256 << 20
)

// part names a register that holds a piece of an encoded State.
//
// A large State is saved in parts, and then the group's own register names them by compare-and-set. So it takes effect whole or
// not at all. Each worker has its own keys, and a part changes only while no State that is saved, or may yet be, names it.
type part struct {
	Key     string           `json:"key"`
	Version register.Version `json:"version"`
}

// putState replaces the version w.base of the group's State. value is the encoding of state.
func (w *worker) putState(ctx context.Context, state *State, value []byte) (register.Version, error) {
	if size, _ := s2.DecodedLen(value); size > maxDecodedBytes || len(value) > w.stateBytes {
		return 0, fault.Limit("it takes %d MiB", size>>20)
	}
	var parts []part
	if len(value) > w.partBytes {
		var err error
		if parts, err = w.putParts(ctx, value); err != nil {
			return 0, err
		}
		value = encode(state.outline(parts))
	}
	// Whoever wrote these did so for an earlier version than the one that is saved next, so they are of no use after that.
	var obsolete []register.Register
	if !w.hasNoParts {
		obsolete = w.mirror.List(w.partsPrefix())
	}
	w.named = append(w.named, parts...)
	version, err := w.putBriefly(ctx, statePrefix+w.key.String(), w.base, value)
	if err != nil {
		return 0, err
	}
	w.named = parts
	if len(parts) > 0 { // Its next save uses its own keys again.
		obsolete = slices.DeleteFunc(obsolete, func(p register.Register) bool { return strings.HasPrefix(p.Key, w.ownPrefix()) })
	}
	w.deleteParts(ctx, obsolete)
	w.hasNoParts = len(obsolete)+len(parts) == 0
	return version, nil
}

func (w *worker) partsPrefix() string { return partPrefix + w.key.String() + "/" }

func (w *worker) ownPrefix() string { return fmt.Sprintf("%s%x/", w.partsPrefix(), w.id) }

func (w *worker) isNamed(key string) bool {
	return slices.ContainsFunc(w.named, func(p part) bool { return p.Key == key })
}

func (w *worker) putParts(ctx context.Context, value []byte) ([]part, error) {
	w.hasNoParts = false
	pieces := slices.Collect(slices.Chunk(value, w.partBytes))
	var parts []part
	for slot := 0; len(parts) < len(pieces); slot++ {
		if key := fmt.Sprint(w.ownPrefix(), slot); !w.isNamed(key) {
			parts = append(parts, part{Key: key})
		}
	}
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(concurrentParts)
	for i, p := range parts {
		puts.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, saveTimeout)
			defer cancel()
			parts[i].Version, err = w.mirror.PutLeading(ctx, p.Key, w.mirror.Get(p.Key).Version, pieces[i], w.Now())
			return err
		})
	}
	return parts, puts.Wait()
}

// deleteParts spares those that are named.
func (w *worker) deleteParts(ctx context.Context, parts []register.Register) {
	var puts sync.WaitGroup
	for _, p := range parts {
		if !w.isNamed(p.Key) {
			puts.Go(func() { _, _ = w.putBriefly(ctx, p.Key, p.Version, nil) }) // The next save tries again.
		}
	}
	puts.Wait()
}

func (w *worker) putBriefly(ctx context.Context, key string, previous register.Version, value []byte) (register.Version, error) {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	return w.mirror.Put(ctx, key, previous, value, w.Now())
}

// outline returns what the group's own register holds of a State that is saved in parts. If those are lost, the rules go on from that.
func (s *State) outline(parts []part) *State {
	o := &State{Writer: s.Writer, Gateway: s.Gateway, timetable: s.timetable, Behind: s.Behind, Timing: s.Timing, Parts: parts}
	o.Rules = make(map[uint64]RuleState, len(s.Rules))
	for id, rule := range s.Rules {
		series := savedSeries{Unlisted: rule.count()}
		o.Rules[id] = RuleState{Done: rule.Done, SampledAt: rule.SampledAt, Metric: rule.Metric, savedSeries: series, Text: rule.Text}
	}
	return o
}

// joinParts reports whether the mirror has them all.
func (r *Ruler) joinParts(parts []part) (value []byte, ok bool) {
	pieces := make([][]byte, len(parts))
	for i, p := range parts {
		reg := r.mirror.Get(p.Key)
		if reg.Version != p.Version {
			return nil, false
		}
		pieces[i] = reg.Value
	}
	return slices.Concat(pieces...), true
}
