package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/wire"
)

const (
	establishedFile, establishedMagic, establishedVersion = "established", "TMES", 1

	saveEstablishedEvery = 30 * time.Second
	// A gateway asks askedPeers of the others. A load balancer spreads a dashboard over all, so more would add little.
	askedPeers    = 4
	recallTimeout = 2 * time.Second
)

// established carries the keys of established queries over a gateway's start: from its peers, and from its own last process.
type established struct {
	process    *process.Process
	currentMap func() *cluster.Map
	admission  *sched.Admission
}

func (e established) path() string { return filepath.Join(e.process.Dir, establishedFile) }

func (e established) isAllowed() bool {
	m := e.currentMap()
	return m != nil && m.Level() >= level.Grown
}

// open recalls what the last process has saved, and answers the peers.
func (e established) open() {
	saved, err := wire.ReadFile(e.path(), establishedMagic, establishedVersion)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.process.Logger.Warn("ignoring the last process's list of established queries", "err", err)
	}
	e.admission.Recall(decodeKeys(saved))
	e.process.Server.Handle(controlapi.EstablishedMethod, func(context.Context, []byte) ([]byte, error) {
		return encodeKeys(e.admission.Known()), nil
	})
}

// askPeers recalls what other gateways hold as established. One that does not answer costs only its keys.
func (e established) askPeers(ctx context.Context) {
	if !e.isAllowed() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	peers := slices.DeleteFunc(e.currentMap().WithRole(cluster.Gateway), func(g cluster.Member) bool {
		return g.ID == e.process.Self.ID || g.State == cluster.Down
	})
	var asking sync.WaitGroup
	for _, peer := range peers[:min(len(peers), askedPeers)] {
		asking.Go(func() {
			if reply, err := e.process.Pool.Call(ctx, peer.Address, controlapi.EstablishedMethod, nil); err == nil {
				e.admission.Recall(decodeKeys(reply))
			}
		})
	}
	asking.Wait()
}

// keepSaving saves the keys until ctx ends, and once more then.
func (e established) keepSaving(ctx context.Context) {
	var saved []sched.Key
	for running := true; running; {
		running = pulse.Sleep(ctx, saveEstablishedEvery)
		keys := e.admission.Known()
		if !e.isAllowed() || slices.Equal(keys, saved) {
			continue
		}
		if err := wire.WriteFile(e.path(), establishedMagic, establishedVersion, encodeKeys(keys)); err != nil {
			e.process.Logger.Warn("cannot save which queries are established", "err", err)
			continue
		}
		saved = keys
	}
}

const keyBytes = 8

func encodeKeys(keys []sched.Key) []byte {
	b := make([]byte, 0, keyBytes*len(keys))
	for _, key := range keys {
		b = binary.LittleEndian.AppendUint64(b, uint64(key))
	}
	return b
}

func decodeKeys(b []byte) []sched.Key {
	keys := make([]sched.Key, min(len(b)/keyBytes, sched.MaxKnown))
	for i := range keys {
		keys[i] = sched.Key(binary.LittleEndian.Uint64(b[i*keyBytes:]))
	}
	return keys
}
