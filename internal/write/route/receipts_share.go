package route

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// The machine that loses a shard's copy may take a gateway's folder with it. So every gateway keeps every receipt. A deletion passes
// its own on before it is answered, and each gateway gives a peer that is new, has restarted or was away those that it lacks.

// receiptsMethod carries a receiptOffer between gateways, and returns the names that the receiver lacks. Both are JSON.
var receiptsMethod = rpc.Method{Name: "write.receipts", Lane: rpc.Bulk}

const shareEvery = 2 * time.Second

var receiptName = regexp.MustCompile(`^-?\d+_\w+` + regexp.QuoteMeta(receiptSuffix) + `$`)

type receiptOffer struct {
	Names    []string            `json:"names,omitempty"`
	Receipts map[string]*receipt `json:"receipts,omitempty"` // by name, for the receiver to keep
}

// peerProcess tells a gateway's processes apart, since the next may have an empty folder.
type peerProcess struct {
	id      cluster.ID
	pid     int
	started int64
}

func (w *Writer) keepSharingReceipts() {
	for pulse.Sleep(w.ctx, pulse.Until(shareEvery)) {
		w.shareReceipts()
	}
}

// shareReceipts returns once every other gateway that is up has our receipts, has failed to take them, or has had receiptTimeout.
func (w *Writer) shareReceipts() {
	m := w.cfg.Source.Map()
	if w.cfg.Self == "" || m == nil {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, receiptTimeout)
	defer cancel()
	var (
		calls sync.WaitGroup
		peers []peerProcess
	)
	for _, g := range m.WithRole(cluster.Gateway) {
		if g.ID == w.cfg.Self || !m.Live(g.ID) {
			continue
		}
		peer := peerProcess{g.ID, g.PID, g.Started}
		peers = append(peers, peer)
		names := w.receipts.unshared(peer, m.Floor)
		if len(names) == 0 {
			continue
		}
		calls.Go(func() {
			if w.giveReceipts(ctx, g, names) == nil { // Otherwise the next round tries again.
				w.receipts.noteShared(peer, names)
			}
		})
	}
	calls.Wait()
	w.receipts.mu.Lock()
	defer w.receipts.mu.Unlock()
	maps.DeleteFunc(w.receipts.shared, func(p peerProcess, _ map[string]bool) bool { return !slices.Contains(peers, p) })
}

// unshared returns the names of the receipts that a peer may lack. It forgets those that have expired.
func (rs *receipts) unshared(peer peerProcess, floor int64) (names []string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for name, until := range rs.closed {
		if until < floor {
			delete(rs.closed, name)
			for _, has := range rs.shared {
				delete(has, name)
			}
		} else if !rs.shared[peer][name] {
			names = append(names, name)
		}
	}
	return names
}

func (rs *receipts) noteShared(peer peerProcess, names []string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.shared[peer] == nil {
		rs.shared[peer] = map[string]bool{}
	}
	for _, name := range names {
		rs.shared[peer][name] = true
	}
}

// giveReceipts sends a gateway those of some receipts that it lacks.
func (w *Writer) giveReceipts(ctx context.Context, to cluster.Member, names []string) error {
	lacking, err := w.offerReceipts(ctx, to, receiptOffer{Names: names})
	if err != nil {
		return err
	}
	for _, name := range lacking {
		r, err := w.findReceipt(ctx, name)
		if errors.Is(err, fs.ErrNotExist) || wire.IsDamage(err) { // Others may have it.
			continue
		}
		if err == nil {
			_, err = w.offerReceipts(ctx, to, receiptOffer{Receipts: map[string]*receipt{name: r}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findReceipt returns a receipt that is closed. At most one call at a time waits for the disk, which may hang.
func (w *Writer) findReceipt(ctx context.Context, name string) (*receipt, error) {
	rs := &w.receipts
	rs.mu.Lock()
	_, isOurs := rs.closed[name]
	unsaved := slices.Clone(rs.unsaved)
	rs.mu.Unlock()
	if !isOurs {
		return nil, fs.ErrNotExist
	}
	if i := slices.IndexFunc(unsaved, func(r *receipt) bool { return r.name == name }); i >= 0 {
		return unsaved[i], nil
	}
	if err := rs.reading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	var r *receipt
	done := make(chan error, 1)
	go func() {
		defer rs.reading.Release(1)
		var err error
		r, err = readReceipt(w.cfg.DeletionsDir, name)
		done <- err
	}()
	select {
	case err := <-done:
		return r, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (w *Writer) offerReceipts(ctx context.Context, to cluster.Member, offer receiptOffer) (lacking []string, err error) {
	req, err := json.Marshal(offer)
	if err != nil {
		return nil, err
	}
	reply, err := w.callWhile(ctx, to, receiptsMethod, req, func(m *cluster.Map) bool { return m.Live(to.ID) })
	if err != nil {
		return nil, err
	}
	err = wire.DecodeJSON(reply, &lacking)
	return lacking, err
}

// takeReceipts serves receiptsMethod.
func (w *Writer) takeReceipts(_ context.Context, body []byte) ([]byte, error) {
	var offer receiptOffer
	if err := wire.DecodeJSON(body, &offer); err != nil {
		return nil, fault.Refused("receipts of deletions: %w", err)
	}
	if w.cfg.Source.Map() == nil {
		return nil, errNoMap
	}
	w.receipts.taking.Lock()
	defer w.receipts.taking.Unlock()
	for name, r := range offer.Receipts {
		until, ok := receiptUntil(name)
		if !ok || r == nil || !receiptName.MatchString(name) {
			return nil, fault.Refused("%q is no receipt of a deletion", name)
		}
		r.name = name
		r.until = until
		if w.receipts.lacks(name) {
			w.witness.noteReceipt(w.cfg.Source.Map(), r)
			w.witness.keep()
			w.receipts.hold(r, w.cfg.Source.Map().Floor)
			w.closeReceipt(r)
		}
	}
	has := func(name string) bool { return !w.receipts.lacks(name) }
	return json.Marshal(slices.DeleteFunc(offer.Names, has))
}

func (rs *receipts) lacks(name string) bool {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	_, has := rs.closed[name]
	return !has
}
