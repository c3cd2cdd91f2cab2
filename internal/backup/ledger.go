package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// LedgerPath/KEY gives a SavedLedger, and takes one by POST. The answer to that is the new Version, or 409 if the old one was another.
	LedgerPath = "/api/v1/admin/backup/ledger"

	ledgerPeriod, ledgerTimeout = 2 * time.Second, 10 * time.Second
)

// SavedLedger is a ledger as a cluster keeps it. An empty Content stands for none.
type SavedLedger struct {
	Version uint64 `json:"version"`
	Content []byte `json:"content,omitempty"`
}

// ledger lists the slices of one source that the cluster has acknowledged. The cluster keeps it too, so an import resumes on any
// machine, and never in a cluster that lacks the samples. Losing a ledger costs only time. A nil one lists nothing.
type ledger struct {
	job  *Job
	path string // or empty, if the cluster's level has no ledgers

	saving  sync.Mutex // before mu
	version uint64     // of the cluster's; under saving

	mu      sync.Mutex
	entries ledgerEntries
	resumed map[string]int64 // by group, the samples that earlier runs have stored
	isDirty bool
}

type ledgerEntries struct {
	Span   Span                    `json:"span"` // of which the slices' samples are stored
	Moves  []ledgerMove            `json:"moves,omitempty"`
	Groups map[string]*ledgerGroup `json:"groups"`
}

// ledgerMove is the stream that samples with no replica's name have gone to.
type ledgerMove struct {
	Tenant tenant.ID     `json:"tenant"`
	From   unnamedStream `json:"from"`
	To     unnamedStream `json:"to"`
}

type ledgerGroup struct {
	Slices *big.Int `json:"slices"` // a bit for each
	Stored int64    `json:"stored"`
}

// openLedger returns the ledger of the source of a block. It is another if the series would get other labels, or go to another cluster.
func (l *loader) openLedger(ctx context.Context, b Block, extra labels.Labels) (*ledger, error) {
	own := &ledger{job: l.Job, entries: ledgerEntries{Span: l.span}}
	own.reset()
	if l.cluster.Level < level.Grown {
		return own, nil
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q", l.cluster.ID(), b.source(), extra, l.path, l.cluster.ReplicaLabels))
	own.path = LedgerPath + "/" + hex.EncodeToString(key[:16])
	saved, err := own.fetch(ctx, l.call)
	if err != nil {
		return nil, err
	}
	own.version = saved.Version
	own.isDirty = len(saved.Content) > 0
	var earlier ledgerEntries
	if l.Restart || json.Unmarshal(saved.Content, &earlier) != nil || earlier.Span.From > l.span.From || earlier.Span.To < l.span.To {
		return own, nil
	}
	own.entries.Moves = earlier.Moves
	for key, g := range earlier.Groups {
		if g != nil && g.Slices != nil {
			own.entries.Groups[key] = g
			own.resumed[key] = g.Stored
		}
	}
	return own, nil
}

func (l *ledger) fetch(ctx context.Context, by caller) (saved SavedLedger, _ error) {
	r, err := by(ctx, l.path, "", nil)
	if err == nil {
		err = r.err()
	}
	if err == nil {
		err = json.Unmarshal(r.body, &saved)
	}
	return saved, err
}

func (l *ledger) reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = ledgerEntries{Span: l.entries.Span, Groups: map[string]*ledgerGroup{}}
	l.resumed = map[string]int64{}
}

func (l *ledger) has(group string, slice int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	g := l.entries.Groups[group]
	return g != nil && g.Slices.Bit(slice) == 1
}

// stored returns the samples of a group's listed slices, and how many of those earlier runs have stored.
func (l *ledger) stored(group string) (stored, resumed int64, wasBegun bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g := l.entries.Groups[group]; g != nil {
		stored = g.Stored
	}
	resumed, wasBegun = l.resumed[group]
	return stored, resumed, wasBegun
}

func (l *ledger) groupLocked(group string) *ledgerGroup {
	if l.entries.Groups[group] == nil {
		l.entries.Groups[group] = &ledgerGroup{Slices: new(big.Int)}
		l.isDirty = true
	}
	return l.entries.Groups[group]
}

// announce saves that a group is about to be written.
func (l *ledger) announce(ctx context.Context, group string) {
	if l == nil {
		return
	}
	l.mu.Lock()
	isNew := l.entries.Groups[group] == nil
	l.groupLocked(group)
	l.mu.Unlock()
	if isNew {
		l.save(ctx)
	}
}

func (l *ledger) add(group string, slice int, stored int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	g := l.groupLocked(group)
	g.Slices.SetBit(g.Slices, slice, 1)
	g.Stored += stored
	l.isDirty = true
}

// moves returns false if no group has been announced, so that any streams may be chosen.
func (l *ledger) moves() (_ map[tenantStream]unnamedStream, hasBegun bool) {
	if l == nil {
		return nil, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	moves := map[tenantStream]unnamedStream{}
	for _, m := range l.entries.Moves {
		moves[tenantStream{m.Tenant, m.From}] = m.To
	}
	return moves, len(l.entries.Groups) > 0
}

func (l *ledger) setMoves(moves map[tenantStream]unnamedStream) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries.Moves = nil
	for own, to := range moves {
		l.entries.Moves = append(l.entries.Moves, ledgerMove{own.tenant, own.stream, to})
	}
}

// keepSaving sends the ledger to the cluster now and then, and once more when stop is called.
func (l *ledger) keepSaving(ctx context.Context) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var saving sync.WaitGroup
	saving.Go(func() {
		for pulse.Sleep(running, ledgerPeriod) {
			l.save(ctx)
		}
		l.save(ctx)
	})
	return func() {
		cancel()
		saving.Wait()
	}
}

// save is also for an import that has been interrupted. If it fails, the next one makes up for that.
func (l *ledger) save(ctx context.Context) {
	l.saving.Lock()
	defer l.saving.Unlock()
	l.mu.Lock()
	content, err := json.Marshal(l.entries)
	isDue := l.isDirty && l.path != "" && err == nil
	l.isDirty = false
	l.mu.Unlock()
	if isDue && !l.put(ctx, content) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.isDirty = true
	}
}

// put replaces the cluster's ledger. If a deletion has removed that, the samples that this one lists may be gone, so it starts again.
func (l *ledger) put(ctx context.Context, content []byte) (isSaved bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ledgerTimeout)
	defer cancel()
	body, _ := json.Marshal(SavedLedger{l.version, content}) // It has nothing that could fail.
	r, err := l.job.once(ctx, l.path, "application/json", body)
	if err != nil {
		return false
	}
	var saved SavedLedger
	if r.status != http.StatusConflict {
		isSaved = r.err() == nil && json.Unmarshal(r.body, &saved) == nil
		l.version = max(l.version, saved.Version)
		return isSaved
	}
	if saved, err = l.fetch(ctx, l.job.once); err != nil {
		return false
	}
	l.version = saved.Version
	if len(saved.Content) == 0 {
		l.mu.Lock()
		defer l.mu.Unlock()
		clear(l.entries.Groups)
		clear(l.resumed)
	}
	return false
}

// forgetLedgers follows an import that has finished, so that the same command sends everything again.
func forgetLedgers(ctx context.Context, ledgers []*ledger) {
	const tries = 3
	for _, l := range ledgers {
		isGone := l.path == ""
		for try := 0; try < tries && !isGone; try++ {
			isGone = l.put(ctx, nil)
		}
	}
}
