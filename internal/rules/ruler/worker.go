package ruler

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/notify"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

const (
	// saveTimeout is how long notifications wait for the State to be saved.
	saveTimeout = 3 * time.Second
	// unsyncedRound is how much longer a round takes while the shard of the registers is down: one probe and one save time out.
	unsyncedRound = 2 * saveTimeout
	// retryPause follows a refusal, and doubles with each further one.
	retryPause, maxDoublings = time.Second, 3
)

// worker evaluates one group for as long as this gateway owns it.
type worker struct {
	*Ruler
	key       ruleset.Key
	id        uint64 // its State.Writer
	wake      chan struct{}
	account   alertAccount
	published atomic.Pointer[published]

	// Only run uses the rest.
	state    *State
	base     register.Version // the saved version that state is, or comes from
	unsaved  bool
	tooLarge bool  // state has more alerts than were saved
	putErr   error // of the last attempt to save
	// undisturbed counts the latest rounds that nobody else can have evaluated, and that were not retried.
	undisturbed int
	refusals    int // rounds in a row in which some rule was refused
	memory      map[uint64]*ruleMemory
	keptBytes   atomic.Int64 // charged to Ruler.lastResults
	editions    editions
	repairs     repairs
	lastBarred  map[uint64]int64 // round.barred of the last round
	// followsRestart says that the group's last owner was this gateway's previous process.
	followsRestart bool

	named      []part // by the State that it has saved last, or by a later one that may yet take effect
	hasNoParts bool   // the mirror had none of the group at the last save, so the next need not look
}

// ruleMemory is what a worker keeps of a rule besides its saved state.
type ruleMemory struct {
	pace        schedule.Pace
	series      eval.SeriesSet // RuleState.Series, with labels, or nil
	seriesBytes int64
	inputs      []ruleset.Input
	catalog     *catalog      // that inputs come from
	rule        *ruleset.Rule // likewise
	viewing     *ruleset.Rule // that rule, with its view

	// repeatsUntil is the latest time of which an attempt that left no Result may have stored samples.
	repeatsUntil int64

	// The results that an alerting rule's first evaluation, and its Replay, do not find stored. Either may be nil.
	ahead, unrepaired *eval.Provisional

	backlog    eval.Backlog
	replayPace schedule.Pace
	readsJobs  map[eval.MissingScrape]bool
}

// published is a worker's state as other goroutines see it. It is immutable.
type published struct {
	worker  *worker
	group   *ruleset.Group
	state   *State
	saved   *State // what a later owner would find
	base    register.Version
	unsaved bool
	firing  []notify.Batch
	// barred has the time past which no owner could take a rule, if it waits for a pair or for another group.
	barred map[uint64]int64
	// usualWait is how long its rules may wait for other groups when all are on time, in milliseconds.
	usualWait int64
	// The round that made it ran from began until at.
	began, at time.Time
}

func newWorker(r *Ruler, key ruleset.Key) *worker {
	return &worker{Ruler: r, key: key, id: rand.Uint64(), account: alertAccount{}, wake: make(chan struct{}, 1)}
}

func (w *worker) run(ctx context.Context) {
	defer w.retire()
	_ = w.syncBriefly(ctx) // for the last owner's final save
	for {
		if !w.awaitOwnership(ctx, w.catalogFor(w.key.Namespace).groupOrEmpty(w.key)) {
			return
		}
		c := w.catalogFor(w.key.Namespace)
		isNew := w.followSaved()
		w.followEdits(c)
		if isNew {
			w.alerts.settle(w.account, w.state)
			w.publish(w.running(c, w.state), w.Now(), nil)
		}
		tooNew := w.savedState(w.key).tooNew
		deleted := c.groups[w.key] == nil && !tooNew
		if c.unreadable(w.key.Namespace) || (deleted && w.state.empty() && len(w.editions.open) == 0 && w.erase(ctx)) {
			return
		}
		pause := retryPause
		if !tooNew {
			pause = w.containedStep(ctx, c)
			w.releaseForgotten()
			w.alerts.settle(w.account, w.state)
		}
		select {
		case <-time.After(pause):
		case <-w.wake:
		case <-ctx.Done():
		}
	}
}

func (w *worker) retire() {
	w.repairs.reset()
	w.alerts.settle(w.account, &State{})
	w.lastResults.Release(w.keptBytes.Load())
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.workers, w.key)
}

// followSaved takes the saved State if another worker wrote it. It reports whether the saved version has changed.
func (w *worker) followSaved() bool {
	saved := w.savedState(w.key)
	if w.state != nil && saved.version == w.base {
		return false
	}
	w.base = saved.version
	if saved.Writer != w.id {
		w.state = saved.resumedAt(w.Now().UnixMilli())
		w.editions.seen = append(w.editions.seen, saved.Editions...)
		w.unsaved = false
		w.hasNoParts = false
		w.undisturbed = 0
		w.memory = map[uint64]*ruleMemory{}
		w.repairs.reset()
	}
	return true
}

// overtaken reports whether another worker has saved a State since this one last looked.
func (w *worker) overtaken() bool {
	saved := w.savedState(w.key)
	return saved.version != w.base && saved.Writer != w.id
}

// containedStep keeps a panic from ending this gateway, and then each that takes the group over. Its rules show the error.
func (w *worker) containedStep(ctx context.Context, c *catalog) (pause time.Duration) {
	panicked := w.contain(func() { pause = w.step(ctx, c) })
	if panicked == nil {
		return pause
	}
	w.memory = map[uint64]*ruleMemory{}
	_ = w.contain(func() { // If this panics too, only the log and a metric tell.
		r := w.newRound(c)
		for _, rule := range r.group.Rules {
			r.stall(rule, false, panicked)
		}
		w.conclude(ctx, r)
	})
	return retryPause << maxDoublings
}

// step evaluates what is due, and returns how long to wait before the next step.
func (w *worker) step(ctx context.Context, c *catalog) time.Duration {
	r := w.newRound(c)
	if !r.run(ctx) {
		w.memory = map[uint64]*ruleMemory{} // It has gone past the state.
		return 0
	}
	return w.conclude(ctx, r)
}

// conclude saves and publishes the outcome of a round.
func (w *worker) conclude(ctx context.Context, r *round) time.Duration {
	if r.refused {
		w.refusals++
	} else {
		w.refusals = 0
	}
	if r.next.takeTurns(r.now, w.Now().UnixMilli()) {
		r.changed = true
	}
	if r.next.noteTold(r.now) {
		r.changed = true
	}
	w.startRepairs(ctx, r.group, r.passes)
	if !r.changed && !w.unsaved {
		return r.pause()
	}
	w.state = r.next
	w.undisturbed++
	if r.refused {
		w.undisturbed = 0
	}
	err := w.save(ctx)
	if errors.Is(err, mirror.ErrLost) {
		_ = w.syncBriefly(ctx)
	}
	if !w.awaitOwnership(ctx, r.group) && err != nil {
		return 0
	}
	if w.overtaken() {
		return 0
	}
	w.state = w.state.publishedAt(w.published.Load().state, r.now, w.Now().UnixMilli())
	w.publish(r.group, time.UnixMilli(r.now), r.barred)
	w.metrics.count(r.counts, w.Now())
	if w.unsaved {
		return min(r.pause(), retryPause)
	}
	return r.pause()
}

func (w *worker) save(ctx context.Context) error {
	fitting, value := w.state.encodeToFit(w.stateBytes)
	w.tooLarge = fitting != w.state
	err := w.put(ctx, fitting, value)
	if fault.KindOf(err) == fault.KindLimit && !w.unsaved {
		w.cfg.Logger.Error("a group has too many alerts or series to save its state", "namespace", w.key.Namespace.Name, "group", w.key.Name, "err", err)
	}
	w.unsaved = err != nil
	return err
}

func (w *worker) put(ctx context.Context, state *State, value []byte) error {
	version, err := w.putState(ctx, state, value)
	w.putErr = err
	if err == nil {
		w.base = version
		w.states.Store(w.key, &decodedState{version: version, State: state})
	}
	return err
}

// erase deletes the State of a group that is gone, and reports whether that is done.
func (w *worker) erase(ctx context.Context) bool {
	key := statePrefix + w.key.String()
	if len(w.mirror.Get(key).Value) == 0 {
		return true
	}
	_, err := w.mirror.Put(ctx, key, w.base, nil, w.Now())
	return err == nil
}

func (w *worker) usualWait(g *ruleset.Group) int64 {
	for _, memory := range w.memory {
		if hasForeign(memory.inputs) {
			return max(ruleset.DefaultOffset-g.Offset, 0)
		}
	}
	return 0
}

func (w *worker) publish(g *ruleset.Group, began time.Time, barred map[uint64]int64) {
	p := &published{worker: w, group: g, state: w.state, base: w.base, unsaved: w.unsaved, barred: barred, began: began, at: w.Now()}
	p.saved = w.savedState(w.key).State
	p.firing = w.firingBatches(p)
	p.usualWait = w.usualWait(g)
	last := cmp.Or(w.published.Swap(p), &published{})
	same := slices.EqualFunc(last.firing, p.firing, func(a, b notify.Batch) bool { return slices.Equal(a.Digests, b.Digests) })
	if !same || len(p.state.Resolved) > 0 {
		w.notifier.Wake()
	}
}
