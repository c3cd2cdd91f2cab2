// Package mirror is a gateway's copy of a shard's registers.
//
// For each key the copy keeps the highest version that it has seen, from the shard or from the gateway's own disk. If the shard
// has gone back, as after an accepted loss, the copy writes the newer versions again. So rules outlast the loss of every
// controller, of every gateway, or of all the shard's nodes.
package mirror

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/wire"
)

const (
	// Puts that wait together share a log entry. The pause bounds the fsyncs that one gateway's rules cost.
	putPause   = 100 * time.Millisecond
	putTimeout = 10 * time.Second
	entryBytes = 4 << 20
	// A saved copy says when it was in step with the shard. One with no changes is saved again every dateEvery.
	dateEvery = time.Hour
)

// ErrLost means that another writer has changed the register first.
var ErrLost = errors.New("another writer was first")

// Shard is where the registers live.
type Shard interface {
	// Changes includes every put that had committed when it was called.
	Changes(ctx context.Context, since uint64) (register.Changes, error)
	// Put returns the indexes of the puts that lost.
	Put(puts []register.Put, deadline time.Time) (lost []int, err error)
}

// Mirror is safe for concurrent use. Put needs Run.
type Mirror struct {
	shard  Shard
	queued chan queuedPut

	syncedAt atomic.Pointer[time.Time]

	syncing  chan struct{} // held by one Sync, which owns the next three fields
	revision uint64
	listed   map[string]register.Version // what the shard had at revision
	sum      register.Sum                // of listed

	mu       sync.RWMutex
	newest   map[string]register.Register
	doubtful map[string]register.Register // nil unless the last read was in doubt
	ahead    map[string]bool              // keys that may be newer here than in listed
	changes  uint64                       // counts the changes of newest and inStep
	inStep   int64                        // about when the copy was last read from the shard, in Unix milliseconds, or 0
	watch    func(key string)
}

type queuedPut struct {
	register.Put
	done  chan error
	leads bool // as in PutLeading
}

// New returns an empty mirror. It tells watch of each key that changes. watch must be quick, and must not call the mirror.
func New(shard Shard, watch func(key string)) *Mirror {
	return &Mirror{
		shard: shard, queued: make(chan queuedPut), syncing: make(chan struct{}, 1), watch: watch,
		listed: map[string]register.Version{}, newest: map[string]register.Register{}, ahead: map[string]bool{},
	}
}

// Get returns a register. One that is not known has version 0.
func (m *Mirror) Get(key string) register.Register {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.shownLocked(key)
}

// List returns the registers whose keys have a prefix, but for deleted ones, in no order.
func (m *Mirror) List(prefix string) (found []register.Register) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	add := func(key string) {
		if r := m.shownLocked(key); len(r.Value) > 0 && strings.HasPrefix(key, prefix) {
			found = append(found, r)
		}
	}
	for key := range m.newest {
		add(key)
	}
	for key := range m.doubtful {
		if m.newest[key].Version == 0 {
			add(key)
		}
	}
	return found
}

// Sync returns once the copy has every put that had committed when Sync was called. Concurrent calls share a read.
func (m *Mirror) Sync(ctx context.Context) error {
	called := time.Now()
	select {
	case m.syncing <- struct{}{}:
		defer func() { <-m.syncing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if m.SyncedAt().After(called) {
		return nil
	}
	began := time.Now()
	expected := m.aheadOfShard()
	if err := m.fetch(ctx); err != nil {
		return err
	}
	m.syncedAt.Store(&began)
	if m.doubtful != nil { // Only a Sync changes it.
		return nil
	}
	m.noteInStep(began)
	for _, r := range expected {
		if m.listed[r.Key] < r.Version {
			m.restore(register.Put{Register: r, Previous: m.listed[r.Key]})
		}
	}
	return nil
}

// SyncedAt returns when the last successful Sync began, or the zero time.
func (m *Mirror) SyncedAt() time.Time {
	if at := m.syncedAt.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

func (m *Mirror) noteInStep(at time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if at.Sub(time.UnixMilli(m.inStep)).Abs() > dateEvery {
		m.inStep = at.UnixMilli()
		m.changes++
	}
}

// WasInStep reports whether the copy has been read from the shard, by this process or by the one that saved it.
func (m *Mirror) WasInStep() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.inStep != 0 || m.doubtful != nil
}

// Learn takes a register from another gateway's copy.
func (m *Mirror) Learn(r register.Register) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.learnLocked(r)
}

func (m *Mirror) fetch(ctx context.Context) error {
	for {
		since := m.revision
		changes, err := m.shard.Changes(ctx, since)
		if err != nil {
			return err
		}
		if m.take(changes) {
			return nil
		}
		m.forgetShard()
		if since == 0 {
			return fault.Refused("the shard's registers do not match their checksum")
		}
	}
}

// take reports whether listed is the shard's table afterwards.
func (m *Mirror) take(changes register.Changes) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if changes.InDoubt {
		return m.takeInDoubtLocked(changes)
	}
	m.doubtLocked(nil)
	for _, r := range changes.Registers {
		m.sum.Toggle(r.Key, m.listed[r.Key])
		m.sum.Toggle(r.Key, r.Version)
		m.listed[r.Key] = r.Version
		m.learnLocked(r)
	}
	m.revision = changes.Revision
	return m.sum == changes.Sum
}

func (m *Mirror) forgetShard() {
	m.revision = 0
	m.sum = 0
	clear(m.listed)
	m.mu.Lock()
	defer m.mu.Unlock()
	for key := range m.newest {
		m.ahead[key] = true
	}
}

func (m *Mirror) learnLocked(r register.Register) {
	m.ahead[r.Key] = true
	if r.Version > m.newest[r.Key].Version {
		m.newest[r.Key] = r
		m.changes++
		m.watch(r.Key)
	}
}

// aheadOfShard returns the registers that the last read did not show. It forgets the tombstones that the shard has dropped.
func (m *Mirror) aheadOfShard() (found []register.Register) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key := range m.ahead {
		r := m.newest[key]
		expired := len(r.Value) == 0 && m.listed[key] == 0 && time.Since(r.Version.Time()) > register.TombstoneLife
		if expired {
			delete(m.newest, key)
		}
		if expired || r.Version <= m.listed[key] {
			delete(m.ahead, key)
		} else {
			found = append(found, r)
		}
	}
	return found
}

// restore does not wait. If it fails, the next Sync tries again.
func (m *Mirror) restore(p register.Put) {
	go func() {
		select {
		case m.queued <- queuedPut{Put: p, done: make(chan error, 1)}:
		case <-time.After(5 * putPause):
		}
	}()
}

// Put replaces the version previous of a register. An empty value deletes it. After an error other than ErrLost, the put may
// still take effect.
func (m *Mirror) Put(ctx context.Context, key string, previous register.Version, value []byte, now time.Time) (register.Version, error) {
	return m.put(ctx, key, previous, value, now, false)
}

// PutLeading is Put for a value that the caller's next put depends on. No pause comes between the two.
func (m *Mirror) PutLeading(ctx context.Context, key string, previous register.Version, value []byte, now time.Time) (register.Version, error) {
	return m.put(ctx, key, previous, value, now, true)
}

func (m *Mirror) put(ctx context.Context, key string, previous register.Version, value []byte, now time.Time, leads bool) (register.Version, error) {
	if len(value) > register.MaxValueBytes {
		return 0, fault.Limit("it takes over %d MiB when compressed", register.MaxValueBytes>>20)
	}
	r := register.Register{Key: key, Version: previous.Next(now, rand.Uint32()), Value: value}
	p := queuedPut{register.Put{Register: r, Previous: previous}, make(chan error, 1), leads}
	for queue := m.queued; ; queue = nil {
		select {
		case queue <- p:
		case err := <-p.done:
			return r.Version, err
		case <-ctx.Done():
			return 0, fault.Refused("the shard that holds the rules did not take the write in time")
		}
	}
}

// Run sends puts, one log entry at a time, until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	for {
		select {
		case first := <-m.queued:
			batch := m.gather(first)
			m.send(batch)
			if !slices.ContainsFunc(batch, func(p queuedPut) bool { return p.leads }) {
				pulse.Sleep(ctx, putPause)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (m *Mirror) gather(first queuedPut) []queuedPut {
	batch := []queuedPut{first}
	for size := len(first.Value); size < entryBytes; {
		select {
		case p := <-m.queued:
			batch = append(batch, p)
			size += len(p.Key) + len(p.Value)
		default:
			return batch
		}
	}
	return batch
}

func (m *Mirror) send(batch []queuedPut) {
	puts := make([]register.Put, len(batch))
	for i, p := range batch {
		puts[i] = p.Put
	}
	lost, err := m.shard.Put(puts, time.Now().Add(putTimeout))
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, p := range batch {
		switch {
		case err != nil:
			p.done <- err
		case slices.Contains(lost, i):
			p.done <- ErrLost
		default:
			m.learnLocked(p.Register)
			p.done <- nil
		}
	}
}

// Save encodes the copy, unless it is as it was at mark. It returns the mark for the next call.
func (m *Mirror) Save(mark uint64) (saved []byte, nextMark uint64) {
	m.mu.RLock()
	nextMark = m.changes
	inStep := m.inStep
	all := slices.Collect(maps.Values(m.newest))
	m.mu.RUnlock()
	if nextMark == mark {
		return nil, mark
	}
	return register.Changes{Registers: all, ReadAt: inStep}.Append(nil), nextMark
}

// Load takes what Save returned in an earlier process. A copy that is older than tombstones live is refused, because
// it could bring deleted rules back.
func (m *Mirror) Load(saved []byte) error {
	in := wire.NewReader(saved)
	loaded := register.ReadChanges(in)
	if err := in.Err(); err != nil {
		return err
	}
	inStep := loaded.ReadAt
	for _, r := range loaded.Registers { // 0.4.0 saves no time.
		inStep = max(inStep, r.Version.Time().UnixMilli())
	}
	if time.Since(time.UnixMilli(inStep)) >= register.TombstoneLife {
		return errors.New("it is over 30 days old")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inStep = inStep
	for _, r := range loaded.Registers {
		m.learnLocked(r)
	}
	return nil
}
