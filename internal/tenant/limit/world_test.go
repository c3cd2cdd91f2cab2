package limit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
)

const scrapeEvery = 15 * time.Second

// A name is a series: a metric, and a number for its labels.
type name struct {
	metric string
	id     int
}

func (n name) key() Key { return Key{Hi: uint64(MetricOf(n.metric)), Lo: uint64(n.id)} }

// A sample is at the present, unless it has a time.
type sample struct {
	name
	isMarker bool
	at       time.Time
}

func samplesOf(metric string, from, n int) (all []sample) {
	for id := from; id < from+n; id++ {
		all = append(all, sample{name: name{metric, id}})
	}
	return all
}

func markers(samples []sample) []sample {
	samples = slices.Clone(samples)
	for i := range samples {
		samples[i].isMarker = true
	}
	return samples
}

func dated(at time.Time, samples []sample) []sample {
	samples = slices.Clone(samples)
	for i := range samples {
		samples[i].at = at
	}
	return samples
}

type storedSeries struct {
	name
	oldest, newest, writtenAt time.Time
	isMarked                  bool
}

// world is one tenant's shards and gateways, on a simulated clock. Each call between them takes a random time.
type world struct {
	t   *testing.T
	rng *rand.Rand

	mu       sync.Mutex
	quota    Quota
	series   map[Key]*storedSeries
	saved    []byte
	gateways []*gateway
	home     int
	term     uint64
	down     bool          // counts fail
	slow     time.Duration // added to each count
	counts   int
}

// A gateway is one process. It loses its refs and its ledger when it restarts.
type gateway struct {
	*world
	limits Series
	refs   map[Key]bool
}

// inWorld runs a test with three gateways, whose home watches the tenant and saves its Standing as a real one does.
func inWorld(t *testing.T, quota int64, run func(*world)) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{t: t, rng: suite.Rand(t), quota: Quota{Series: quota}, series: map[Key]*storedSeries{}, gateways: make([]*gateway, 3), term: 1}
		for i := range w.gateways {
			w.restart(i)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var background sync.WaitGroup
		background.Go(func() {
			for pulse.Sleep(ctx, time.Second) {
				home, quota, term := w.state()
				home.limits.Watch(ctx, "", quota, term)
				w.save(home)
			}
		})
		defer time.Sleep(countTimeout)
		defer background.Wait()
		defer cancel()
		run(w)
	})
}

func (w *world) save(home *gateway) {
	if standing, _, hasChanged := home.limits.Unsaved(""); hasChanged {
		value, err := json.Marshal(standing)
		assert.NoError(w.t, err)
		w.change(func() { w.saved = value })
	}
}

func (w *world) change(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) state() (home *gateway, _ Quota, term uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.gateways[w.home], w.quota, w.term
}

func (w *world) setQuota(q Quota) {
	w.change(func() {
		w.quota = q
		w.term++
	})
}

func (w *world) restart(i int) {
	g := &gateway{world: w, refs: map[Key]bool{}}
	g.limits.Cluster = g
	w.change(func() {
		w.gateways[i] = g
		w.term++
	})
}

// replaceHome restarts the home, and makes another gateway the home.
func (w *world) replaceHome() {
	old := w.home
	w.change(func() { w.home = (old + 1) % len(w.gateways) })
	w.restart(old)
}

func (w *world) travel() { time.Sleep(suite.Duration(w.rng, 20*time.Millisecond)) }

func (w *world) retireLocked() {
	for key, s := range w.series {
		if time.Since(s.writtenAt) > 15*time.Minute {
			delete(w.series, key)
		}
	}
}

func (s *storedSeries) isActive() bool {
	return !s.isMarked && time.Since(s.writtenAt) <= 3*scrapeEvery && time.Since(s.newest) < presentLasts
}

// active returns how many series of some metrics, or of all, have not ended.
func (w *world) active(metrics ...string) (n int) {
	w.change(func() {
		for _, s := range w.series {
			if s.isActive() && (len(metrics) == 0 || slices.Contains(metrics, s.metric)) {
				n++
			}
		}
	})
	return n
}

func (w *world) Now() time.Time { return time.Now() }
func (w *world) Save()          {}

func (w *world) Saved(tenant.ID) (s Standing) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.saved != nil {
		assert.NoError(w.t, json.Unmarshal(w.saved, &s))
	}
	return s
}

func (w *world) beginCount(ctx context.Context) (err error) {
	w.travel()
	var slow time.Duration
	w.change(func() {
		w.counts++
		w.retireLocked()
		slow = w.slow
		if w.down {
			err = errors.New("down")
		}
	})
	pulse.Sleep(ctx, slow)
	return errors.Join(err, ctx.Err())
}

func (w *world) Count(ctx context.Context, _ tenant.ID, keys []Key) (Count, []Key, error) {
	if err := w.beginCount(ctx); err != nil {
		return Count{}, nil, err
	}
	defer w.travel()
	w.mu.Lock()
	defer w.mu.Unlock()
	count := Count{Sizes: map[Metric]int64{}, Resident: int64(len(w.series))}
	for _, s := range w.series {
		if s.isActive() {
			count.Sizes[MetricOf(s.metric)]++
		}
		if time.Since(s.newest) <= 15*time.Minute {
			count.Live++
		}
	}
	return count, w.liveLocked(keys), nil
}

func (w *world) CountAt(ctx context.Context, _ tenant.ID, at int64) (live int64, _ error) {
	err := w.beginCount(ctx)
	then := time.UnixMilli(at).Add(time.Millisecond)
	w.change(func() {
		for _, s := range w.series {
			if s.oldest.Before(then) && then.Sub(s.newest) <= 15*time.Minute {
				live++
			}
		}
	})
	return live, err
}

func (w *world) Live(_ context.Context, _ tenant.ID, keys []Key) ([]Key, error) {
	w.travel()
	defer w.travel()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.liveLocked(keys), nil
}

func (w *world) liveLocked(keys []Key) []Key {
	return slices.DeleteFunc(slices.Clone(keys), func(k Key) bool { return w.series[k] == nil })
}

func (w *world) AskHome(ctx context.Context, c Claim) Verdict {
	w.travel()
	defer w.travel()
	home, _, term := w.state()
	return home.limits.Judge(ctx, c, term)
}

// round stores the samples that get in, and returns the others. It checks that no stored series is ever put out.
func (g *gateway) round(c Claim, samples []sample) (refused []sample, verdict Verdict) {
	var unknown []Newcomer
	wasStored := map[Key]bool{}
	g.change(func() {
		for _, s := range samples {
			key := s.key()
			wasStored[key] = g.series[key] != nil && time.Since(g.series[key].writtenAt) < 14*time.Minute
			if g.refs[key] && g.series[key] != nil {
				continue
			}
			n := Newcomer{Key: key, Metric: MetricOf(s.metric), OnlyMarkers: s.isMarker}
			if time.Since(s.at) > 30*time.Second {
				n.LateAt = s.at.UnixMilli()
			}
			unknown = append(unknown, n)
		}
	})
	if len(unknown) > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		verdict = g.limits.Refuse(ctx, c, unknown)
	}
	isRefused := SetOf(verdict.Refused)
	g.travel()
	g.change(func() {
		for _, s := range samples {
			if isRefused[s.key()] {
				assert.False(g.t, wasStored[s.key()], "%v was stored, and is refused", s.name)
				refused = append(refused, s)
			} else {
				g.storeLocked(s)
			}
		}
	})
	return refused, verdict
}

func (g *gateway) storeLocked(s sample) {
	stored := g.series[s.key()]
	if stored == nil {
		stored = &storedSeries{name: s.name, oldest: s.at}
		g.series[s.key()] = stored
	}
	if s.at.Before(stored.oldest) {
		stored.oldest = s.at
	}
	if !s.at.Before(stored.newest) {
		stored.newest = s.at
		stored.isMarked = s.isMarker
	}
	stored.writtenAt = time.Now()
	g.refs[s.key()] = true
}

// try is one request to any gateway. As in package route, the refused series ask again once the rest is stored.
func (w *world) try(isComputed bool, samples []sample) (refused []sample, _ Verdict) {
	var g *gateway
	w.change(func() { g = w.gateways[w.rng.IntN(len(w.gateways))] })
	_, quota, _ := w.state()
	c := Claim{Quota: quota.Series, PerMetric: quota.SeriesPerMetric, Computed: isComputed, Early: true}
	refused, _ = g.round(c, withTimes(samples))
	c.Early = false
	return g.round(c, refused)
}

func withTimes(samples []sample) []sample {
	samples = slices.Clone(samples)
	for i := range samples {
		if samples[i].at.IsZero() {
			samples[i].at = time.Now()
		}
	}
	return samples
}

// send repeats a request while it gets 503, and returns what gets 400.
func (w *world) send(isComputed bool, samples []sample) (refused []sample, _ Cause) {
	samples = withTimes(samples)
	for began := time.Now(); ; time.Sleep(500 * time.Millisecond) {
		refused, verdict := w.try(isComputed, samples)
		if !verdict.ForNow {
			return refused, verdict.Cause
		}
		if time.Since(began) > time.Hour {
			panic(fmt.Sprintf("%v has had 503 for an hour", refused[0]))
		}
	}
}

// write sends a scrape in requests of 50 samples, and returns how many are lost.
func (w *world) write(parts ...[]sample) (lost int) {
	for request := range slices.Chunk(withTimes(slices.Concat(parts...)), 50) {
		refused, _ := w.send(false, request)
		lost += len(refused)
	}
	return lost
}

// record is write for a rule's results.
func (w *world) record(samples []sample) (lost int) {
	refused, _ := w.send(true, samples)
	return len(refused)
}

// keep scrapes the same series for some time, and returns how many samples the last scrape has lost.
func (w *world) keep(d time.Duration, parts ...[]sample) (lost int) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		next := time.Now().Add(scrapeEvery)
		lost = w.write(parts...)
		time.Sleep(time.Until(next))
	}
	return lost
}
