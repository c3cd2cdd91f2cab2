package controller_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func (f *fleet) follower() *process {
	leader := f.leader()
	return f.controllers[slices.IndexFunc(f.controllers, func(p *process) bool { return p.running && p != leader })]
}

func (f *fleet) decommission(c *process) {
	f.t.Helper()
	f.until("the decommission", func() bool {
		return f.members[0].Remove(f.t.Context(), controlapi.Remove{Member: c.id, Controller: true}) == nil || (c.running && c.control.Err() != nil)
	})
	f.awaitMap("its seat to go", func(m *cluster.Map) bool { return m.Members[c.id].ID == "" })
}

func TestADecommissionedControllerStaysOutUntilItIsEmptied(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 1)
	f.awaitGroup(3)
	old := f.follower()
	f.kill(old)
	f.decommission(old)
	f.start(old)
	f.until("it to be turned away or seated", func() bool { return old.control.Err() != nil || f.members[0].Map().Live(old.id) })
	require.ErrorContains(t, old.control.Err(), cluster.Decommissioned(old.id))

	f.kill(old)
	f.wipe(old)
	f.start(old)
	f.awaitGroup(3)
	require.Empty(t, f.members[0].Map().Departed)
}

func TestAControllerThatIsDecommissionedWhileItRunsStops(t *testing.T) {
	for name, pick := range map[string]func(*fleet) *process{"leader": (*fleet).leader, "follower": (*fleet).follower} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 3, 1)
			f.awaitGroup(3)
			c := pick(f)
			f.decommission(c)
			f.until("it to stop", func() bool { return c.control.Err() != nil })
			f.kill(c)
			f.awaitPlan(1)
		})
	}
}

func TestAControllerWhoseLogCannotBeOpenedStartsWithAnEmptyOne(t *testing.T) {
	page := os.Getpagesize()
	for name, damage := range map[string]func([]byte) []byte{
		"its head":    func(db []byte) []byte { return append(make([]byte, 2*page), db[2*page:]...) },
		"its pages":   func(db []byte) []byte { return append(db[:2*page], bytes.Repeat([]byte{0xa5}, len(db)-2*page)...) },
		"cut short":   func(db []byte) []byte { return db[:2*page] },
		"a few bytes": func(db []byte) []byte { return db[:10] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 1, 1)
			c := f.controllers[0]
			f.awaitPlan(2)
			want := c.control.Plan().Hash()
			f.kill(c)
			db, err := os.ReadFile(filepath.Join(c.dir, "raft.db"))
			f.must(err)
			db = damage(db)
			f.must(os.WriteFile(filepath.Join(c.dir, "raft.db"), db, 0o600))
			f.start(c)
			f.until("the plan to be back", func() bool { return c.control.Plan().Hash() == want })
			kept, err := os.ReadFile(filepath.Join(c.dir, "damaged", "raft.db"))
			require.NoError(t, err)
			require.Equal(t, db, kept)
		})
	}
}

func TestACopyOfTheOnlyControllerDoesNotLeadBesideIt(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1)
	c, twin := f.controllers[0], f.newProcess("c0", cluster.Controller)
	f.kill(c)
	f.must(os.CopyFS(twin.dir, os.DirFS(c.dir)))
	f.start(c)
	f.leader()
	f.peers = nil
	f.start(twin)
	f.until("the copy to stop or to lead", func() bool { return twin.control.Err() != nil || twin.control.Leads() })
	require.ErrorContains(t, twin.control.Err(), "already running at "+c.addr)
	f.awaitPlan(1)
}

func TestTheStatusSaysWhyControllersWithNewIDsCannotJoin(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 1)
	f.awaitGroup(3)
	survivor, dead := f.controllers[0], f.controllers[1:]
	f.kill(dead...)
	replace := func(first, second cluster.ID) {
		a, b := f.newProcess(first, cluster.Controller), f.newProcess(second, cluster.Controller)
		f.controllers = []*process{survivor, a, b}
		f.peers = []string{survivor.addr, a.addr, b.addr}
		f.start(a, b)
	}
	advises := func() bool {
		return slices.ContainsFunc(f.members[0].Cluster(t.Context()).Members, func(m controlapi.MemberStatus) bool {
			return strings.Contains(strings.Join(m.Troubles, " "), "a dead controller's id as --id")
		})
	}
	replace("new1", "new2")
	f.until("the status to give the remedy", advises)

	f.kill(f.controllers...)
	replace(dead[0].id, dead[1].id)
	f.start(survivor)
	f.awaitPlan(1)
	require.False(t, advises())
}
