package ruler

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/wire"
)

// The registers. Each holds JSON in an S2 block.
const (
	namespacePrefix = ruleset.RegisterPrefix // and a ruleset.Namespace: a list of storedGroup
	replacedPrefix  = "replaced/"            // and a ruleset.Namespace: a list of Edition
	statePrefix     = "state/"               // and a ruleset.Key: a State
	partPrefix      = "part/"                // and a ruleset.Key, a State.Writer and a number: a piece of a State
	filledPrefix    = "filled/"              // and a ruleset.Key: a list of filledGroup
	uptimeKey       = "uptime"               // a schedule.Uptime

	maxDecodedBytes = 512 << 20
)

const (
	// A resolution is repeated for as long as an Alertmanager that has missed it holds the alert. If a group has more than
	// manyResolved, that is cut to Prometheus' term.
	resolvedFor, manyResolved, brieflyResolvedFor = validFor, 1000, 15 * time.Minute
	maxListed                                     = 1000
)

// State is all that a group's next owner needs. Times are Unix milliseconds. A State that has been shared is never changed.
type State struct {
	// Writer is random for each worker. A worker whose save timed out knows its own state by it.
	Writer  uint64 `json:"writer"`
	Gateway string `json:"gateway"`
	// timetable is that of the latest text that the State has followed.
	timetable
	Rules    map[uint64]RuleState `json:"rules,omitempty"` // by ruleset.Rule.ID
	Resolved []Notice             `json:"resolved,omitempty"`
	Removed  []removedSeries      `json:"removed,omitempty"`
	Timing
	// Earlier is the firings that wait for their turn, since a later one has the same labels.
	Earlier []earlierFiring `json:"earlier,omitempty"`
	// Parts is set only in an outline.
	Parts []part `json:"parts,omitempty"`
	// Behind has the rules that still run a replaced text, by ID. It is never changed once its round has begun.
	Behind map[uint64]earlierText `json:"behind,omitempty"`
	// Editions is the replaced texts that the rules still need, unless the register of replaced texts has them.
	Editions []Edition `json:"editions,omitempty"`
	// Told is the time up to which an owner was there to send what Resolved and Earlier had due.
	Told int64 `json:"told,omitempty"`
}

// Timing is when something was last evaluated, and how many seconds that took.
type Timing struct {
	LastEvaluation int64   `json:"last_evaluation,omitempty"`
	Seconds        float64 `json:"seconds,omitempty"`
}

// RuleState is one rule's part of a State.
type RuleState struct {
	// Done is the time of the last finished evaluation. The samples of all up to it are stored, or are in Unwritten or Dropped.
	Done  int64  `json:"done"`
	Error string `json:"error,omitempty"`
	// Stalled says that the next evaluation was refused, or waits for a rule whose evaluation was.
	Stalled bool `json:"stalled,omitempty"`
	// Held says that a recording rule is Stalled for the samples that an outage has held up, or for a rule that is Held.
	Held bool `json:"held,omitempty"`
	// RefusedSince is since when it has been Stalled for any other reason than such samples.
	RefusedSince int64 `json:"refused_since,omitempty"`
	Timing
	SampledAt int64 `json:"sampled_at,omitempty"` // the time of its latest samples

	Metric string `json:"metric,omitempty"` // of a recording rule
	savedSeries
	// Repair is that of the repair.Unit whose first rule this is. It needs level.Grown.
	Repair repair.State `json:"repair,omitzero"`

	Alerts []alert.Alert `json:"alerts,omitempty"`
	Replay *Replay       `json:"replay,omitempty"`
	// Unwritten lets an alerting rule go on while the cluster takes no samples, as when its disks are full.
	Unwritten []sampleRun `json:"unwritten,omitempty"`
	// Dropped is the stretches whose samples did not fit in Unwritten, oldest first.
	Dropped []droppedStretch `json:"dropped,omitempty"`

	// Lingering is the series of alerts that a limit has cleared. The next result ends them.
	Lingering []labels.Labels `json:"lingering,omitempty"`
	Bookmarks []Bookmark      `json:"bookmarks,omitempty"`

	// A State that 0.4.0 saved lacks the rest.
	Text ruleText `json:"text,omitzero"`
	// Decided is the result of the evaluations after Done, if its samples may not all be stored yet.
	Decided     *Result      `json:"decided,omitempty"`
	Closing     eval.Closing `json:"closing,omitzero"`
	MostClosing eval.Closing `json:"most_closing,omitzero"`
	// AwaitedUntil is that of the eval.Backlog of a rule that is Stalled, or that alerts.
	AwaitedUntil int64 `json:"awaited_until,omitempty"`
}

// savedSeries is an eval.SeriesSet as a State holds it.
type savedSeries struct {
	Series []byte `json:"series,omitempty"`
	// Unlisted is their number, if they are too many to save at every evaluation. The next owner then reads them from the store.
	Unlisted int `json:"unlisted,omitempty"`
}

func (s savedSeries) count() int { return max(s.Unlisted, len(s.Series)/8) }

// saveSeries lists any number of series if the store could not tell them from those of a twin.
func saveSeries(set eval.SeriesSet, hasTwin bool) savedSeries {
	if len(set) > maxListed && !hasTwin {
		return savedSeries{Unlisted: len(set)}
	}
	return savedSeries{Series: set.Hashes()}
}

// Notice is an alert that Alertmanagers are told of: one that fires, or has stopped firing.
type Notice struct {
	alert.Alert
	Rule uint64 `json:"rule"`
	// Since is when its resolution was found, which after a failure is later than ResolvedAt.
	Since int64 `json:"since"`
}

// removedSeries are the last series of a rule that is gone. At CheckAt they get stale markers, dated EndAt.
type removedSeries struct {
	Metric string `json:"metric"`
	savedSeries
	SampledAt int64 `json:"sampled_at"`
	EndAt     int64 `json:"end_at"`
	CheckAt   int64 `json:"check_at"`
}

// Of returns the state of a rule. One that has none yet begins after its group was loaded.
func (s *State) Of(r *ruleset.Rule) RuleState {
	if state, ok := s.Rules[r.ID]; ok {
		return state
	}
	return RuleState{Done: r.Group.Since}
}

// stored returns the time up to which a rule's readers find its samples.
func (s RuleState) stored(r *ruleset.Rule) int64 {
	done := s.Done
	if len(s.Unwritten) > 0 {
		done = min(done, s.Unwritten[0].Time+r.Group.Offset-1)
	}
	if len(s.Dropped) > 0 {
		done = min(done, s.Dropped[0].Done)
	}
	return done
}

func (s *State) empty() bool { return len(s.Rules)+len(s.Resolved)+len(s.Removed) == 0 }

// withoutRules returns a copy that has no rules, and none of the notices that are too old by now.
func (s *State) withoutRules(now int64) *State {
	next := &State{Timing: s.Timing, Told: s.Told, Rules: map[uint64]RuleState{}, Behind: map[uint64]earlierText{}, Removed: slices.Clone(s.Removed)}
	term := resolvedFor
	if len(s.Resolved) > manyResolved {
		term = brieflyResolvedFor
	}
	next.Resolved = slices.DeleteFunc(slices.Clone(s.Resolved), func(r Notice) bool {
		return now-r.Since > term.Milliseconds() && s.Rules[r.Rule].Replay == nil // A Replay must know what has been sent.
	})
	next.Earlier = slices.DeleteFunc(slices.Clone(s.Earlier), func(e earlierFiring) bool { return e.hasTurn() && now >= e.Until })
	return next
}

// upgrade gives a State that 0.5.0 has saved the timetables that it lacks. There, the rules of all texts ran on the latest's times.
func (s *State) upgrade(key ruleset.Key) {
	if s.Since != 0 || s.Interval == 0 {
		return
	}
	interval := model.Duration(time.Duration(s.Interval) * time.Millisecond)
	s.Phase = ruleset.Compile(key.Namespace, ruleset.GroupSpec{Name: key.Name, Interval: interval}, 0).Grid.Phase
	s.Behind = map[uint64]earlierText{}
	for i, e := range s.Editions {
		s.Editions[i].Since = max(s.Since, 1)
		text := earlierText{s.timetable, e.Until}
		text.Since = s.Editions[i].Since
		for _, rule := range ruleset.Compile(key.Namespace, e.Spec, 0).Rules {
			_, isPlaced := s.Behind[rule.Identity]
			if isPlaced || !s.has(rule.ID) || s.Rules[rule.ID].Done > e.Until {
				continue
			}
			for id := rule.Identity; s.has(id); id++ {
				s.Behind[id] = text
			}
		}
		s.Since = e.Until
	}
}

func (s *State) endSeriesOf(rule RuleState, interval, now int64) {
	ending := removedSeries{SampledAt: rule.SampledAt, EndAt: rule.SampledAt + interval, CheckAt: rule.Done + interval}
	if ending.CheckAt < now { // The rule was behind, but a successor begins only now.
		ending.CheckAt = now + interval
	}
	if len(s.Rules) == 0 { // The group may have been renamed, and its successor has other times.
		ending.CheckAt += interval
	}
	end := func(metric string, series savedSeries) {
		if len(series.Series)+series.Unlisted > 0 {
			ending.Metric = metric
			ending.savedSeries = series
			s.Removed = append(s.Removed, ending)
		}
	}
	ofAlerts := savedSeries{Series: eval.SeriesOf(rule.Alerts).With(rule.Lingering).Hashes()}
	end(rule.Metric, rule.savedSeries)
	end(ruleset.AlertsMetric, ofAlerts)
	end(ruleset.ForStateMetric, ofAlerts)
}

// resolve adds the resolutions of one rule. It keeps the latest for each label set, and none for an alert that fires again.
// The others become earlier firings, unless they have been sent.
func (s *State) resolve(id uint64, resolved []alert.Alert, now int64) {
	for _, a := range resolved {
		s.Resolved = append(s.Resolved, Notice{a, id, now})
	}
	if len(s.Resolved) == 0 {
		return
	}
	superseded := map[uint64]bool{}
	for _, a := range s.Rules[id].Alerts {
		superseded[a.Labels.Hash()] = a.State() == alert.Firing
	}
	var kept []Notice
	var earlier []earlierFiring
	for _, r := range slices.Backward(s.Resolved) {
		if r.Rule != id {
			kept = append(kept, r)
		} else if hash := r.Labels.Hash(); !superseded[hash] {
			superseded[hash] = true
			kept = append(kept, r)
		} else if r.isOwed(now) && len(earlier) < maxEarlier {
			earlier = append(earlier, earlierFiring{Notice: r})
		}
	}
	slices.Reverse(earlier)
	s.Earlier = append(s.Earlier, earlier...)
	s.Earlier = s.Earlier[max(len(s.Earlier)-maxEarlier, 0):]
	slices.Reverse(kept)
	s.Resolved = kept
}

func encode(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // The stored types always encode.
	}
	return s2.Encode(nil, text)
}

// decode leaves v alone if the register is empty.
func decode(value []byte, v any) error {
	if len(value) == 0 {
		return nil
	}
	if size, _ := s2.DecodedLen(value); size > maxDecodedBytes {
		return fmt.Errorf("it would take %d bytes", size)
	}
	text, err := s2.Decode(nil, value)
	if err != nil {
		return err
	}
	return wire.DecodeJSON(text, v)
}
