package route

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
)

// A shard that goes on from an old copy after a loss would have deleted samples again. So a gateway keeps a receipt for each
// deletion until those samples have expired. See docs/internals/formats/member-state.md.
const (
	receiptMagic, receiptVersion, receiptSuffix = "TMDEL", 1, ".deletion"
	// receiptTimeout is how long a deletion waits for a disk that hangs.
	receiptTimeout = 5 * time.Second
	// receiptSlack allows for samples from gateways whose clocks are ahead.
	receiptSlack = 24 * time.Hour
)

// receipt says where one call of Delete has committed, or by where some deletions are to have been repeated.
type receipt struct {
	Cluster string         `json:"cluster"`
	Pieces  []receiptPiece `json:"pieces"`
	name    string         // of its file, on every gateway
	until   int64          // no sample that it has deleted is later
}

type shardPositions = map[cluster.ShardID]cluster.Position

type receiptPiece struct {
	Entry []byte         `json:"entry"`
	At    shardPositions `json:"at"`
	// Former is in a supplement. It has positions by which the Entry's metrics had left some shards.
	Former shardPositions `json:"former!,omitempty"`
}

type receipts struct {
	reading *semaphore.Weighted
	// taking is held while an offer is saved. Two saves of one receipt would share a temporary file, and one could empty the other's.
	taking sync.Mutex

	mu      sync.Mutex
	unsaved []*receipt                      // in no file: their deletions are under way, or the disk has failed
	closed  map[string]int64                // by name, the until of each that no longer changes, saved or not
	shared  map[peerProcess]map[string]bool // the names that other gateways are known to have
}

// open notes the names of the receipts that are in files. A folder that cannot be read fails listMissed.
func (rs *receipts) open(dir string) {
	rs.reading = semaphore.NewWeighted(1)
	rs.closed = map[string]int64{}
	rs.shared = map[peerProcess]map[string]bool{}
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		if until, ok := receiptUntil(f.Name()); ok && receiptName.MatchString(f.Name()) {
			rs.closed[f.Name()] = until
		}
	}
}

func receiptUntil(name string) (until int64, ok bool) {
	prefix, _, _ := strings.Cut(name, "_")
	until, err := strconv.ParseInt(prefix, 10, 64)
	return until, err == nil
}

func (w *Writer) openReceipt(m *cluster.Map, d batch.Deletion) *receipt {
	r := &receipt{Cluster: m.Cluster, until: min(d.MaxT, w.latestPresent(m)+receiptSlack.Milliseconds())}
	r.name = fmt.Sprint(r.until, "_", rand.Text(), receiptSuffix)
	w.receipts.hold(r, m.Floor)
	return r
}

// hold keeps a receipt in memory until it is saved, and drops those that have expired there.
func (rs *receipts) hold(r *receipt, floor int64) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.unsaved = append(slices.DeleteFunc(rs.unsaved, func(old *receipt) bool { return old.until < floor }), r)
}

func (rs *receipts) note(r *receipt, e batch.Entry, pos cluster.Position) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	i := len(r.Pieces) - 1
	for i >= 0 && !slices.Equal(r.Pieces[i].Entry, e.Data) { // Shards' entries differ if they pin a grid.
		i--
	}
	if i < 0 {
		i = len(r.Pieces)
		r.Pieces = append(r.Pieces, receiptPiece{Entry: e.Data, At: shardPositions{}})
	}
	r.Pieces[i].At[e.Shard] = pos
}

// closeReceipt moves a receipt to the disk. A deletion succeeds without that, since it may be what frees the disk.
func (w *Writer) closeReceipt(r *receipt) {
	if len(r.Pieces) > 0 {
		w.receipts.mu.Lock()
		w.receipts.closed[r.name] = r.until
		w.receipts.mu.Unlock()
	}
	if w.cfg.DeletionsDir == "" {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := saveReceipt(w.cfg.DeletionsDir, r, w.cfg.Source.Map().Floor); err != nil {
			w.cfg.Logger.Warn("cannot keep a deletion on disk; going on with it in memory", "err", err)
			return
		}
		w.receipts.mu.Lock()
		defer w.receipts.mu.Unlock()
		w.receipts.unsaved = slices.DeleteFunc(w.receipts.unsaved, func(o *receipt) bool { return o == r })
	}()
	select {
	case <-done:
	case <-time.After(receiptTimeout):
	}
}

// saveReceipt also removes the files of those that have expired.
func saveReceipt(dir string, r *receipt, floor int64) error {
	if len(r.Pieces) == 0 {
		return nil
	}
	payload, err := json.Marshal(r)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700), wire.SyncDir(filepath.Dir(dir))); err != nil {
		return err
	}
	files, _ := os.ReadDir(dir) // If this fails, or a removal, the next deletion tries again.
	for _, f := range files {
		if until, ok := receiptUntil(f.Name()); ok && until < floor {
			_ = os.Remove(filepath.Join(dir, f.Name()))
		}
	}
	return wire.WriteFile(filepath.Join(dir, r.name), receiptMagic, receiptVersion, payload)
}

func readReceipt(dir, name string) (*receipt, error) {
	payload, err := wire.ReadFile(filepath.Join(dir, name), receiptMagic, receiptVersion)
	if err != nil {
		return nil, err
	}
	r := new(receipt)
	return r, wire.DecodeJSON(payload, r)
}

// eachSavedReceipt fails on a file that is damaged.
func eachSavedReceipt(dir string, visit func(*receipt)) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, f := range files {
		if !strings.HasSuffix(f.Name(), receiptSuffix) {
			continue
		}
		r, err := readReceipt(dir, f.Name())
		if err == nil {
			visit(r)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// listMissed serves batch.MissedMethod.
func (w *Writer) listMissed(_ context.Context, body []byte) ([]byte, error) {
	var req batch.LogEnds
	if err := wire.DecodeJSON(body, &req); err != nil {
		return nil, fault.Refused("a question about deletions: %w", err)
	}
	latest := map[string]receiptPiece{} // by entry, with the shards that lack it
	visit := func(r *receipt) {
		if r.Cluster != req.Cluster {
			return
		}
		for _, p := range r.Pieces {
			l, known := latest[string(p.Entry)]
			l.Entry = p.Entry
			l.At, l.Former = withLacking(l.At, p.At, req.Ends), withLacking(l.Former, p.Former, req.Ends)
			if known || len(l.At)+len(l.Former) > 0 || (req.Pinned && hasPins(p.Entry)) {
				latest[string(p.Entry)] = l
			}
		}
	}
	w.receipts.mu.Lock() // first, so that none slips from here into a file unseen
	for _, r := range w.receipts.unsaved {
		visit(r)
	}
	w.receipts.mu.Unlock()
	if err := eachSavedReceipt(w.cfg.DeletionsDir, visit); err != nil {
		return nil, fmt.Errorf("read the record of deletions: %w", err)
	}
	var (
		missed []batch.Missed
		again  []receiptPiece
	)
	for _, entry := range slices.Sorted(maps.Keys(latest)) {
		l := latest[entry]
		missed = append(missed, batch.Missed{Entry: l.Entry, Shards: slices.Sorted(maps.Keys(l.At)), Former: slices.Sorted(maps.Keys(l.Former))})
		p := receiptPiece{Entry: l.Entry, At: repeatedBy(l.At, req.Ends), Former: repeatedBy(l.Former, req.Ends)}
		if len(p.At)+len(p.Former) > 0 {
			again = append(again, p)
		}
	}
	if err := w.noteRepeats(again); err != nil {
		return nil, err
	}
	return json.Marshal(missed)
}

// withLacking raises latest, which may be nil, to those positions that lie after the ends of their shards' logs.
func withLacking(latest, positions shardPositions, ends map[cluster.ShardID]cluster.Repair) shardPositions {
	for id, at := range positions {
		if repair, asked := ends[id]; asked && repair.End.Compare(at) < 0 && latest[id].Compare(at) < 0 {
			if latest == nil {
				latest = shardPositions{}
			}
			latest[id] = at
		}
	}
	return latest
}

// repeatedBy returns by where some shards will have repeated a deletion, unless that is on record.
func repeatedBy(latest shardPositions, ends map[cluster.ShardID]cluster.Repair) shardPositions {
	by := shardPositions{}
	for id, at := range latest {
		if done := ends[id].Done(); at.Compare(done) < 0 {
			by[id] = done
		}
	}
	return by
}

func hasPins(entry []byte) bool {
	var b batch.Batch
	return b.Decode(entry) == nil && len(b.Pins) > 0
}

// noteRepeats keeps a receipt for deletions that are about to be logged again. A copy that is made before they are has a log
// that ends after their first commit, and a second loss may go on from that.
func (w *Writer) noteRepeats(pieces []receiptPiece) error {
	if len(pieces) == 0 {
		return nil
	}
	m := w.cfg.Source.Map()
	if m == nil {
		return fault.Refused("the gateway has no map yet")
	}
	r := w.openReceipt(m, batch.Deletion{MaxT: math.MaxInt64})
	w.receipts.mu.Lock()
	r.Pieces = pieces
	w.receipts.mu.Unlock()
	w.closeReceipt(r)
	return nil
}
