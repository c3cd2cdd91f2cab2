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
	// MarkPath takes a Mark by POST, which may be empty, and gives the present one.
	MarkPath = "/api/v1/admin/backup/mark"

	ledgerPeriod, ledgerTimeout = 2 * time.Second, 10 * time.Second
)

// SavedLedger is a ledger as a cluster keeps it. An empty Content stands for none.
type SavedLedger struct {
	Version uint64 `json:"version"`
	Content []byte `json:"content,omitempty"`
}

// Mark is how far the logs of a tenant's shards have got.
type Mark struct {
	Logs []byte `json:"logs,omitempty"` // Only gateways read it.
	// IsWhole says that no sample of the tenant has been deleted or lost since the mark that was sent.
	IsWhole bool `json:"whole,omitempty"`
}

// ledger lists the slices of one source that the cluster has acknowledged. The cluster keeps it too, so an import resumes on any machine.
//
// A ledger counts only while the shards say that they have lost nothing since its mark. So nobody has to remove one, and it is
// harmless if an old one comes back. Losing a ledger costs only time. A nil one lists nothing.
type ledger struct {
	job  *Job
	path string // or empty, if the cluster's level has no ledgers

	saving  sync.Mutex // before mu
	version uint64     // of the cluster's; under saving
	mark    []byte     // no listed slice had lost a sample by then; under saving

	mu      sync.Mutex
	entries ledgerEntries
	resumed map[string]int64 // by group, the samples that earlier runs have stored
	era     int              // counts the times that samples were found to be gone
	isDirty bool
}

// ledgerContent is a SavedLedger's. Its mark was taken after its entries.
type ledgerContent struct {
	Mark    []byte          `json:"mark"`
	Entries json.RawMessage `json:"entries"` // ledgerEntries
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
	var content ledgerContent
	var earlier ledgerEntries
	isReadable := json.Unmarshal(saved.Content, &content) == nil && json.Unmarshal(content.Entries, &earlier) == nil
	if isReadable && !l.Restart && earlier.Span.From <= l.span.From && earlier.Span.To >= l.span.To {
		own.mark = content.Mark
	}
	if isWhole, err := own.advance(ctx, l.call); err != nil || !isWhole {
		return own, err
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

// advance takes the present mark, and reports whether the cluster has all that it had at the last.
func (l *ledger) advance(ctx context.Context, by caller) (isWhole bool, _ error) {
	body, _ := json.Marshal(Mark{Logs: l.mark}) // It has nothing that could fail.
	r, err := by(ctx, MarkPath, "application/json", body)
	if err != nil {
		return false, err
	}
	var now Mark
	if r.err() != nil || json.Unmarshal(r.body, &now) != nil { // as from a proxy that does not pass it on
		now = Mark{}
	}
	l.mark = now.Logs
	return now.IsWhole, nil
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
func (l *ledger) stored(group string) (stored, resumed int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g := l.entries.Groups[group]; g != nil {
		stored = g.Stored
	}
	return stored, l.resumed[group]
}

// begin comes before a slice's first write. add lists the slice, unless samples have been found to be gone meanwhile.
func (l *ledger) begin(group string, slice int) (add func(stored int64)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	era := l.era
	return func(stored int64) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.era != era {
			return
		}
		g := l.entries.Groups[group]
		if g == nil {
			g = &ledgerGroup{Slices: new(big.Int)}
			l.entries.Groups[group] = g
		}
		g.Slices.SetBit(g.Slices, slice, 1)
		g.Stored += stored
		l.isDirty = true
	}
}

// dropSlices follows the news that samples are gone. It goes for the slices in progress too.
func (l *ledger) dropSlices() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.entries.Groups)
	clear(l.resumed)
	l.era++
}

// moves returns false if no slice is listed, so that any streams may be chosen.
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
	entries, err := json.Marshal(l.entries)
	isDue := l.isDirty && l.path != "" && err == nil
	l.isDirty = false
	l.mu.Unlock()
	if isDue && !l.markAndPut(ctx, entries) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.isDirty = true
	}
}

func (l *ledger) markAndPut(ctx context.Context, entries []byte) (isSaved bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ledgerTimeout)
	defer cancel()
	isWhole, err := l.advance(ctx, l.job.once)
	if err != nil {
		return false
	}
	if !isWhole {
		l.dropSlices()
		return false
	}
	content, err := json.Marshal(ledgerContent{l.mark, entries})
	return err == nil && l.put(ctx, content)
}

// put replaces the cluster's ledger. If that has another version, the next put will.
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
	if saved, err = l.fetch(ctx, l.job.once); err == nil {
		l.version = saved.Version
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
