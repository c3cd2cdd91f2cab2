package host

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/replica"
)

// setAddress changes where the map has a node, and returns where that was.
func (r *rig) setAddress(id cluster.ID, address string) (was string) {
	r.control.edit(func(m *cluster.Map) {
		mb := m.Members[id]
		was, mb.Address = mb.Address, address
		m.Members[id] = mb
	})
	return was
}

// slowLink lets 200 KB a second reach a node on each connection.
func (r *rig) slowLink(id cluster.ID) {
	front, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(r.tb, err)
	r.tb.Cleanup(func() { front.Close() })
	behind := r.setAddress(id, front.Addr().String())
	carry := func(from net.Conn) {
		defer from.Close()
		to, err := net.Dial("tcp", behind)
		if err != nil {
			return
		}
		defer to.Close()
		go func() { _, _ = io.Copy(from, to) }()
		for piece := make([]byte, 4000); ; {
			n, err := from.Read(piece)
			if _, failed := to.Write(piece[:n]); err != nil || failed != nil {
				return
			}
			time.Sleep(time.Duration(n) * 5 * time.Microsecond)
		}
	}
	go func() {
		for from, err := front.Accept(); err == nil; from, err = front.Accept() {
			go carry(from)
		}
	}()
}

func TestAnEntryThatIsSlowToArriveCommits(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2, 1, nil) // so that the slow one cannot be dropped
	r.heal()
	r.slowLink("n1")
	r.write()
	var b batch.Builder
	ref := b.Define(labels.FromStrings("__name__", "large"))
	for i := range int64(100_000) {
		b.Float(ref, i*i, float64(i)/7)
	}
	entry := b.Append(nil)
	require.Greater(t, len(entry), 900_000)
	r.eventually("it commits", func() bool { return r.send(batch.Frame{{Data: entry}})[0].Status == batch.Committed })
}

func TestAProcessThatHasBeenReplacedFallsSilent(t *testing.T) {
	t.Parallel()
	other, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer other.Close()
	requireSilence(t, func(mb *cluster.Member) { mb.Address = other.Addr().String() })
}

func TestACopyOfAFolderOnAnotherMachineIsSilentUntilItIsAdmitted(t *testing.T) {
	t.Parallel()
	requireSilence(t, func(mb *cluster.Member) { mb.Folder, mb.Network = 1, "another" })
}

// requireSilence edits what the map has of n2, which must then send no frame.
func requireSilence(t *testing.T, edit func(*cluster.Member)) {
	r := newRig(t, 3, 1, func(cfg *Config) { cfg.Self.Address = cfg.Server.Addr() })
	r.heal()
	other := r.control.Map().Members["n2"]
	edit(&other)
	r.control.edit(func(m *cluster.Map) { m.Members["n2"] = other })
	r.eventually("n2 has the map", func() (has bool) {
		h := r.host(2)
		h.step(func(*replica.Node) { has = h.m.Members["n2"] == other })
		return has
	})
	listener, err := rpc.Listen("127.0.0.1:0", nil)
	require.NoError(t, err)
	defer listener.Close()
	var from sync.Map
	var frames atomic.Int64
	listener.Receive(frameMethod, func(msg []byte) {
		var f replica.Frame
		if f.Decode(msg) == nil {
			from.Store(f.From, true)
			frames.Add(1)
		}
	})
	r.setAddress("n1", listener.Addr())
	r.eventually("several heartbeats have been due", func() bool { return frames.Load() >= 6 })
	_, spoke := from.Load(cluster.ID("n2"))
	require.False(t, spoke)
}

// n2's own map is not what counts: it may be cut off from every later one.
func TestFramesOfAProcessThatIsBeingReplacedAreIgnored(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*cluster.Member){
		"shunned":  func(mb *cluster.Member) { mb.Fenced = 1 },
		"replaced": func(mb *cluster.Member) { mb.Folder, mb.Network = 1, "another" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 3, 1, nil)
			r.heal()
			r.control.edit(func(m *cluster.Map) {
				mb := m.Members["n2"]
				edit(&mb)
				m.Members["n2"] = mb
			})
			r.eventually("n0 no longer hears n2", func() (deaf bool) {
				r.host(0).step(func(n *replica.Node) { deaf = !n.Hears("n2") })
				return deaf
			})
		})
	}
}
