package route

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
)

// probeTimeout is how long a node has to answer an empty frame, and the time between two such probes.
const probeTimeout = time.Second

// detours holds the ways round broken links. A primary that only this gateway cannot reach stays the primary, so its
// frames go through another node. One that is slow, but answers an empty frame, gets no second copy of anything.
type detours struct {
	mu      sync.Mutex
	via     map[string]string // from a primary's address to its relay's; replaced, never changed
	watched map[string]bool   // by address
}

func (d *detours) current() map[string]string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.via
}

// watch reports whether the caller is the only one to watch the link to an address. It must then end with set(addr, "").
func (d *detours) watch(addr string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.watched == nil {
		d.via = map[string]string{}
		d.watched = map[string]bool{}
	}
	was := d.watched[addr]
	d.watched[addr] = true
	return !was
}

func (d *detours) set(addr, via string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.via = maps.Clone(d.via)
	d.via[addr] = via
	if via == "" {
		delete(d.via, addr)
		delete(d.watched, addr)
	}
}

// suspectLinks starts to probe the link to each primary that the round is waiting for.
func (d *delivery) suspectLinks() {
	m := d.cfg.Source.Map()
	for id := range d.round.pending.all() {
		if primary, ok := primaryOf(m, id); ok && d.detours.watch(primary.Address) {
			var relays []string
			for _, other := range m.Shards[id].View.InSync {
				if other != primary.ID {
					relays = append(relays, m.Members[other].Address)
				}
			}
			d.running.Go(func() { d.keepDetour(primary, relays) })
		}
	}
}

// keepDetour names a relay for as long as a node answers through one and not directly.
func (w *Writer) keepDetour(to cluster.Member, relays []string) {
	defer w.detours.set(to.Address, "")
	answers := func(via string) bool { return w.answers(w.ctx, to, via) }
	for !answers("") {
		i := slices.IndexFunc(relays, answers)
		if i < 0 {
			return
		}
		relays[0], relays[i] = relays[i], relays[0]
		if w.detours.current()[to.Address] != relays[0] {
			w.cfg.Logger.Warn("a node answers only through another, so its writes go that way", "node", to.ID, "via", relays[0])
			w.detours.set(to.Address, relays[0])
		}
		pulse.Sleep(w.ctx, probeTimeout)
	}
}

// answers reports whether a node replies to an empty frame in time.
func (w *Writer) answers(ctx context.Context, to cluster.Member, via string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	failed := make(chan error, 1)
	defer w.carry(to, via, false, batch.Frame{}.Append(nil), func(_ []byte, err error) { failed <- err })()
	select {
	case err := <-failed:
		return err == nil
	case <-ctx.Done():
		return false
	}
}

// carry starts a frame on its way to a node, through another unless via is empty.
func (w *Writer) carry(to cluster.Member, via string, phased bool, frame []byte, done func([]byte, error)) (cancel func()) {
	if via == "" && phased {
		return w.cfg.Pool.Start(to.Address, batch.PhasedMethod, frame, nil, done)
	} else if via == "" {
		return w.cfg.Pool.Start(to.Address, batch.WriteMethod, frame, nil, done)
	}
	return w.cfg.Pool.Start(via, batch.RelayMethod, batch.Relay{To: to.ID, Frame: frame}.Append(nil), nil, done)
}
