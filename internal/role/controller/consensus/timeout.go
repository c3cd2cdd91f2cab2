package consensus

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/pulse"
)

const (
	// An election takes six writes in a row: the term, and a vote in two parts, first on the candidate and then on a voter.
	// One that times out before they are done is begun again with the next term, so it would never end on a slow disk.
	writesPerElection  = 8
	maxElectionTimeout = 10 * time.Second
)

// disk is what Raft keeps its log and votes in.
type disk interface {
	raft.LogStore
	raft.StableStore
}

// timedDisk notes how long writes take.
type timedDisk struct {
	disk
	slowest atomic.Int64 // of the recent writes: each halves what the earlier ones count for
	longest longest
	written chan struct{}
}

func (d *timedDisk) note(began time.Time) {
	took := int64(time.Since(began))
	d.slowest.Store(max(took, d.slowest.Load()/2))
	d.longest.with(time.Duration(took), stallMemory)
	pulse.Wake(d.written)
}

func (d *timedDisk) Set(key, value []byte) error {
	defer d.note(time.Now())
	return d.disk.Set(key, value)
}

func (d *timedDisk) SetUint64(key []byte, value uint64) error {
	defer d.note(time.Now())
	return d.disk.SetUint64(key, value)
}

func (d *timedDisk) StoreLogs(logs []*raft.Log) error {
	defer d.note(time.Now())
	return d.disk.StoreLogs(logs)
}

// electionTimeout is how long a candidate waits for votes, on the assumption that the voters' disks are like its own.
func (d *timedDisk) electionTimeout() time.Duration {
	return min(max(electionTimeout, writesPerElection*time.Duration(d.slowest.Load())), maxElectionTimeout)
}

// followDisk keeps the election timeout in step with the disk.
func (g *Group) followDisk(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.disk.written:
			g.retime()
		}
	}
}

// retime sets Raft's timeouts. Shortening the heartbeat's, as the first call with a vote does, also makes a member with
// no leader stand for election at once.
func (g *Group) retime() {
	g.retiming.Lock()
	defer g.retiming.Unlock()
	c := g.ReloadableConfig()
	if g.Voting() {
		c.HeartbeatTimeout = electionTimeout
	}
	c.ElectionTimeout = max(c.HeartbeatTimeout, g.disk.electionTimeout())
	if err := g.ReloadConfig(c); err != nil {
		g.cfg.Logger.Error("cannot change the election timeout", "err", err)
	}
}
