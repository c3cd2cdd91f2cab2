package pair_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"harborline.example/tidemark/internal/store/pair"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/batch"
)

var worlds = flag.Uint64("worlds", 640, "how many seeds the model tries")

// kept is a stored sample, and when it was stored.
type kept struct {
	sent
	since int64
}

// shard has one series, and is its pair.Store.
type shard struct {
	metric  string
	choice  *pair.Series
	offered map[[2]uint64]sent
	stored  []kept
	shown   map[int64]int64 // since when each tentative sample has been
	hidden  []kept          // the times of those that have gone
	visible []pair.Sample   // the tentative samples at the last look
	early   error           // the first of them that went too soon
	now     int64
}

func (sh *shard) search(t int64) (int, bool) {
	return slices.BinarySearchFunc(sh.stored, t, func(k kept, t int64) int { return cmp.Compare(k.t, t) })
}

func key(t int64, v float64) [2]uint64 { return [2]uint64{uint64(t), math.Float64bits(v)} }

func (sh *shard) Now() int64 { return sh.now }

func (sh *shard) Put(s pair.Sample) batch.Cause {
	i, found := sh.search(s.T)
	if !found {
		sh.stored = slices.Insert(sh.stored, i, kept{sh.offered[key(s.T, s.V)], sh.now})
	} else if key(s.T, s.V) != key(s.T, sh.stored[i].v) {
		return batch.Conflict
	}
	return 0
}

func (sh *shard) Show(t int64) bool {
	sh.shown[t] = sh.now
	return true
}

func (sh *shard) Hide(t int64, _ bool) {
	sh.hidden = append(sh.hidden, kept{sent{t: t}, sh.shown[t]})
	delete(sh.shown, t)
}

func (sh *shard) Keep(s pair.Sample) batch.Cause {
	cause := sh.Put(s)
	i, _ := sh.search(s.T)
	sh.stored[i].since = sh.shown[s.T]
	delete(sh.shown, s.T)
	return cause
}

// seen returns what a query would see now.
func (sh *shard) seen() []kept {
	list := slices.Clone(sh.stored)
	for _, s := range sh.choice.Tentative() {
		list = append(list, kept{sh.offered[key(s.T, s.V)], sh.shown[s.T]})
	}
	slices.SortFunc(list, func(a, b kept) int { return cmp.Compare(a.t, b.t) })
	return list
}

func (sh *shard) Around(t, reach int64) (before, after pair.Sample) {
	before.T, after.T = pair.None, pair.None
	i, _ := sh.search(t + 1)
	if i > 0 && t-sh.stored[i-1].t <= reach {
		before = pair.Sample{T: sh.stored[i-1].t, V: sh.stored[i-1].v}
	}
	if i < len(sh.stored) && sh.stored[i].t-t <= reach {
		after = pair.Sample{T: sh.stored[i].t, V: sh.stored[i].v}
	}
	return before, after
}

type rule func(metric string, stored []pair.Sample) *pair.Series

// play delivers one series' samples as gateways do, and releases as a primary does. again, if set, sends some twice.
func (w *world) play(begin rule, series int, again *rand.Rand) (*shard, error) {
	sh := &shard{metric: "requests_total", offered: map[[2]uint64]sent{}, shown: map[int64]int64{}}
	if series == 0 {
		sh.metric = "up"
	}
	var failure error
	offer := func(s sent, patient, eager bool) batch.Cause {
		if sh.choice == nil {
			var recent []pair.Sample
			for _, k := range sh.stored {
				if k.t >= sh.stored[len(sh.stored)-1].t-pair.Memory {
					recent = append(recent, pair.Sample{T: k.t, V: k.v})
				}
			}
			sh.choice = begin(sh.metric, recent)
		}
		from := batch.Sender{Replica: w.ids[s.replica], Patient: patient, Replaying: sh.now-s.t > 60_000, Eager: eager}
		sh.offered[key(s.t, s.v)] = s
		cause := sh.choice.Offer(from, pair.Sample{T: s.t, V: s.v}, sh)
		if i, found := sh.search(s.t); cause == batch.Conflict || cause == 0 && (!found || key(0, sh.stored[i].v) != key(0, s.v)) {
			failure = fmt.Errorf("reply: %v for %+v", cause, s)
		}
		sh.early = cmp.Or(sh.early, w.checkReplaced(sh))
		return cause
	}
	coming := slices.DeleteFunc(slices.Clone(w.sent), func(s sent) bool { return s.series != series })
	var waiting, done []sent
	checked := 0
	grace := make([]int64, len(w.ids)) // when each replica began to wait for a writer
	retire, remove := w.retire, w.delete
	for second := int64(0); second < w.end+60_000; {
		if sh.now = second; len(coming) > 0 {
			sh.now = min(second, coming[0].arrives)
		}
		for len(coming) > 0 && coming[0].arrives <= sh.now {
			waiting, coming = append(waiting, coming[0]), coming[1:]
		}
		blocked := 0
		waiting = slices.DeleteFunc(waiting, func(s sent) bool {
			if blocked>>s.replica&1 != 0 && w.has&anyOrder == 0 {
				return false
			}
			waited := sh.now - grace[s.replica]
			left := waited < 6000 || waited > 60_000
			if cause := offer(s, sh.now-s.t > 7000 && left, !left); cause == batch.Overdue || cause == batch.Alone {
				if blocked |= 1 << s.replica; waited > 60_000 {
					grace[s.replica] = sh.now
				}
				return false
			}
			if done = append(done, s); again != nil && again.IntN(3) == 0 {
				if old := done[len(done)-1-again.IntN(min(len(done), 4))]; sh.now-old.arrives < 30_000 && w.has&deleted == 0 {
					offer(old, true, false)
				}
			}
			return true
		})
		if sh.now < second {
			continue
		}
		if second += 1000; sh.choice == nil {
			continue
		}
		if through, due := sh.choice.Due(sh.now); due && !sh.choice.Released() {
			sh.choice.Release(through, sh)
			sh.early = cmp.Or(sh.early, w.checkReplaced(sh))
		}
		if tip := sh.choice.Tentative(); len(tip) > 0 && failure == nil && len(done) > checked { // at every instant
			failure, checked = w.checkOnce(&shard{stored: sh.seen()}), len(done)
		}
		if sh.now >= remove {
			sh.stored, remove = slices.DeleteFunc(sh.stored, func(k kept) bool { return k.t <= w.delete }), math.MaxInt64
			sh.choice.Delete(0, w.delete)
			sh.visible = nil
		}
		if sh.now >= retire && series%2 == 1 {
			sh.choice.Settle(sh)
			sh.early = cmp.Or(sh.early, w.checkReplaced(sh))
			sh.choice, retire = nil, math.MaxInt64
		} else if second%60_000 == 0 && !sh.choice.Released() {
			saved := sh.choice.Clone().Append(nil)
			if in := wire.NewReader(saved); !slices.Equal(saved, pair.Read(in).Append(nil)) || in.Done() != nil {
				failure = errors.New("codec: the state does not come back")
			}
		}
	}
	sh.stored = sh.seen()
	return sh, failure
}

// near is how far a sample's stand-in may be from it.
func (w *world) near(t int64) int64 {
	longest := max(w.first, w.second)
	if t > w.change-2*longest && t-4*longest < w.change {
		return longest + 200
	}
	return w.interval(t) + 200
}

// backlogSpansChange reports whether a backlog may have two intervals, of which the longer looks like samples that have not come yet.
func (w *world) backlogSpansChange() bool {
	return w.has&intervalChanges != 0 && w.has&(retires|oneCutOff|allCutOff) != 0
}

// unsettled reports whether the interval at t is in doubt. A new one shows once each replica has kept it once.
func (w *world) unsettled(t int64) bool {
	if w.strict {
		return false
	}
	shows := w.change
	if w.has&(restarts|missesScrapes|targetDown|losesTarget) != 0 {
		shows = max(shows, w.calm)
	}
	if w.backlogSpansChange() ||
		w.has&deleted != 0 && w.has&retires != 0 { // nothing is left to tell it by
		return t-2*w.second < w.calm
	}
	return t+w.first >= w.change && t-2*w.second-w.first < shows
}

func (w *world) checkOnce(sh *shard) error {
	real := slices.DeleteFunc(slices.Clone(sh.stored), func(k kept) bool { return math.IsNaN(k.v) })
	for i := 1; i < len(real); i++ {
		a, b := real[i-1], real[i]
		// The rule tells a counter by its rises since the last true reset, and in a shuffled backlog sees few.
		trusted := a.read-20*w.near(a.t) > w.reset && (w.has&anyOrder == 0 || a.t > w.calm)
		if b.series > 0 && b.v < a.v && (b.read < w.reset || trusted) {
			return fmt.Errorf("reset: from %+v to %+v", a, b)
		}
		if a.replica != b.replica && b.t-a.t < min(w.interval(a.t), w.interval(b.t))/2-5 && !w.unsettled(a.t) && !w.unsettled(b.t) {
			return fmt.Errorf("once: %+v and %+v are one scrape", a, b)
		}
		// Three or more that fill a hole in any order are only kept half an interval apart.
		if first := real[max(i-8, 0)]; i >= 8 && (len(w.ids) == 2 || w.has&anyOrder == 0) && b.t-first.t < 6*min(w.interval(first.t), w.interval(b.t)) && !w.unsettled(first.t) && !w.unsettled(b.t) {
			return fmt.Errorf("once: nine samples from %d to %d", first.t, b.t)
		}
	}
	return nil
}

func (w *world) checkNoLoss(sh *shard, series int) error {
	onTime := w.has&(oneCutOff|allCutOff|retires) == 0
	for _, s := range w.sent {
		if s.series != series || s.failed || s.t > w.end-2*w.second || w.has&deleted != 0 && (s.t-w.near(s.t) <= w.delete || !w.strict && w.has&retires != 0 && w.has&anyOrder != 0) {
			continue
		}
		first, near := int64(math.MaxInt64), w.near(s.t)
		if !w.strict && w.has&missesScrapes != 0 && (s.gap > near || w.has&anyOrder != 0) { // for all that it shows, that is its interval
			near = max(s.gap, 2*near)
		}
		if s.t+near >= w.reset && s.t-near-10_000 < w.reset { // a fall that its own replica has not shown may be left out
			near += 10_000
		}
		for i, _ := sh.search(s.t - near); i < len(sh.stored) && sh.stored[i].t <= s.t+near; i++ {
			first = min(first, sh.stored[i].since)
		}
		for _, k := range sh.hidden { // which stood in until then
			if first != math.MaxInt64 && max(k.t-s.t, s.t-k.t) <= near {
				first = min(first, k.since)
			}
		}
		// A whole scrape may be missing between two samples that are both within an interval.
		i, _ := sh.search(s.t)
		if half := near / 2; w.has&(unevenScrapes|counterResets|intervalChanges) == 0 && near == w.near(s.t) && 0 < i && i < len(sh.stored) {
			if a, b := sh.stored[i-1], sh.stored[i]; s.t-a.t > half && b.t-s.t > half && b.t-a.t > 3*half && !a.failed {
				first = math.MaxInt64
			}
		}
		if first == math.MaxInt64 {
			return fmt.Errorf("loss: nothing is stored near %+v", s)
		} else if onTime && !w.strict && first > s.arrives+near+10_000 {
			return fmt.Errorf("held: nothing is stored near %+v until %d", s, first)
		}
	}
	return nil
}

// checkReplaced requires that a success which queries have seen goes only as another replica's of that scrape is seen.
func (w *world) checkReplaced(sh *shard) error {
	was := sh.visible
	sh.visible = slices.Clone(sh.choice.Tentative())
	for _, x := range was {
		s := sh.offered[key(x.T, x.V)]
		if _, shown := sh.shown[s.t]; shown || s.failed {
			continue
		}
		if !slices.ContainsFunc(sh.seen(), func(k kept) bool {
			apart := max(k.t-s.t, s.t-k.t)
			return apart <= w.near(s.t)/2 || apart <= w.near(s.t) && !k.failed
		}) {
			return fmt.Errorf("replaced: %+v has gone at %d, and nothing is near it", s, sh.now)
		}
	}
	return nil
}

// checkFailures requires that no failure is stored while a replica that is on time has the target, and that the end of a
// series is stored soon if the last to have the series has reported it.
func (w *world) checkFailures(sh *shard, series int) error {
	if w.has&(oneCutOff|allCutOff|retires|deleted|intervalChanges) != 0 {
		return nil
	}
	last := map[int]sent{}
	var end sent
	for _, s := range w.sent {
		if s.series != series {
			continue
		}
		if before, ok := last[s.replica]; ok && !before.failed && !before.recovers && before.gap < w.first*3/2 && !s.failed && s.t-before.t < w.first*3/2 {
			for i, _ := sh.search(before.t); i < len(sh.stored) && sh.stored[i].t < s.t; i++ {
				if sh.stored[i].failed {
					return fmt.Errorf("failure: %+v is stored before %+v", sh.stored[i], s)
				}
			}
		}
		if last[s.replica] = s; s.t > end.t {
			end = s
		}
	}
	if end.failed && series > 0 {
		i := len(sh.stored) - 1
		for sh.stored[i-1].failed {
			i--
		}
		if k := sh.stored[i]; !sh.stored[len(sh.stored)-1].failed || k.since > end.arrives+2*w.first+10_000 {
			return fmt.Errorf("held: the series ended with %+v, but %+v is stored", end, k)
		}
	}
	return nil
}

// checkInTheEnd allows for no doubt about the interval, which only tentative samples may show.
func (w *world) checkInTheEnd(sh *shard, series int) error {
	strict := *w
	strict.strict = true
	return errors.Join(strict.checkOnce(sh), strict.checkNoLoss(sh, series))
}

// scrapesOf describes what is sent of a series. That is prompt if nothing is four scrapes and 30 s late, retired or deleted.
func (w *world) scrapesOf(series int) (_ string, prompt bool) {
	var list []string
	prompt = w.has&(retires|deleted) == 0 && (w.has&manyReplicas == 0 || w.manyAgree)
	for _, s := range w.sent {
		if s.series == series {
			list, prompt = append(list, fmt.Sprint(s.replica, s.t)), prompt && s.arrives-s.t < max(30_000, 4*min(w.first, w.second), w.timeout)
		}
	}
	slices.Sort(list)
	return strings.Join(list, ","), prompt
}

func (w *world) check(begin rule, seed uint64) error {
	var errs []error
	var agreed []int64
	bySent := map[string][]int64{}
	for series := range targetSeries {
		sh, err := w.play(begin, series, nil)
		errs = append(errs, err, w.checkOnce(sh), w.checkNoLoss(sh, series), w.checkFailures(sh, series))
		if w.watchful {
			errs = append(errs, sh.early)
		}
		if w.has&retires == 0 {
			errs = append(errs, w.checkInTheEnd(sh, series))
		}
		twice, err := w.play(begin, series, rand.New(rand.NewPCG(seed, 2)))
		if errs = append(errs, err, w.checkOnce(twice)); !w.backlogSpansChange() && !slices.EqualFunc(sh.stored, twice.stored, func(a, b kept) bool { return a.t == b.t }) {
			errs = append(errs, fmt.Errorf("again: series %d has %d samples, and other %d if some are sent twice", series, len(sh.stored), len(twice.stored)))
		}
		var ends []int64 // with uneven scrapes the writer is late again and again, in some series: see store/known_pair_test.go
		for _, k := range sh.stored {
			if k.t > w.end-8*w.second && k.t < w.end-2*w.second {
				ends = append(ends, k.t)
			}
		}
		if series > 1 && w.has&unevenScrapes == 0 && !slices.Equal(ends, agreed) {
			errs = append(errs, fmt.Errorf("writer: series end with %v and %v", agreed, ends))
		}
		agreed = ends
		if scrapes, prompt := w.scrapesOf(series); series > 0 && prompt {
			var times []int64
			for _, k := range sh.stored {
				if !k.failed && k.t < w.end-2*w.second {
					times = append(times, k.t)
				}
			}
			if other, ok := bySent[scrapes]; ok && !slices.Equal(other, times) {
				i := 0
				for i < min(len(other), len(times))-1 && other[i] == times[i] {
					i++
				}
				errs = append(errs, fmt.Errorf("mixed: series %d has %d where another has %d", series, times[i], other[i]))
			}
			bySent[scrapes] = times
		}
	}
	return errors.Join(errs...)
}

// worldOf has each trouble alone at first, and then up to four.
func worldOf(seed uint64) *world {
	r := rand.New(rand.NewPCG(seed, 1))
	has := trouble(1) << (seed % troubles)
	for range seed / troubles % 4 {
		has |= 1 << r.IntN(troubles)
	}
	return newWorld(r, has)
}

func TestTheRuleKeepsItsInvariantsUnderRealSenders(t *testing.T) {
	t.Parallel()
	for seed := range *worlds {
		w := worldOf(seed)
		w.watchful = true
		if err := w.check(pair.New, seed); err != nil {
			t.Errorf("seed %d, troubles %016b, every %d then %d ms: %v", seed, w.has, w.first, w.second, err)
		}
	}
}

func TestTheModelFindsEachKindOfFaultInTheReleasedRule(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		kind string
		has  trouble
	}{
		{"once:", allCutOff | anyOrder}, {"once:", intervalChanges}, {"reset:", stops}, {"again:", stops},
		{"held:", stops | targetEnds}, {"failure:", slowScrapes | losesTarget}, {"writer:", restarts}, {"writer:", retires},
		{"loss:", missesScrapes},
	} {
		found := false
		for seed := uint64(0); seed < 1000 && !found; seed++ {
			err := newWorld(rand.New(rand.NewPCG(seed, 1)), c.has).check(pair.NewReleased, seed)
			found = err != nil && strings.Contains(err.Error(), c.kind)
		}
		assert.True(t, found, "%s with troubles %016b", c.kind, c.has)
	}
}
