// Package fleet runs a Tidemark cluster on loopback role by role, so that a scenario can stop, kill, pause and restart
// single members. Nothing restarts a member but the caller. Every process ends when the caller's does, unless it is paused.
package fleet

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"harborline.example/tidemark/internal/role/local"
)

// Addresses lie below those of `tidemark up` and of outgoing connections, so none is taken while its member is down.
const firstPort, portCount = 10000, 7000

// Ports hands out free loopback addresses, which stay reserved until Release.
type Ports struct{ claimed local.Ports }

// Next returns an address whose port, and the n-1 after it, are free now.
func (p *Ports) Next(n int) (string, error) { return p.claimed.Pick(firstPort, portCount, n) }

// Release gives up every address.
func (p *Ports) Release() { p.claimed.Release() }

// Config describes a cluster.
type Config struct {
	Program, Dir                 string
	Ports                        *Ports
	Controllers, Nodes, Gateways int
	// Flags holds further flags by role, or by a member's id such as node-2. Those under "" go to all.
	Flags map[string][]string
	Env   []string
	// AwaitInit leaves it to the caller to found the cluster.
	AwaitInit bool
}

// Fleet is a cluster's processes.
type Fleet struct {
	Controllers, Nodes, Gateways []*Process
	cfg                          Config
}

// Start starts every member, and does not wait for any.
func Start(cfg Config) (_ *Fleet, err error) {
	f := &Fleet{cfg: cfg}
	for _, role := range slices.Concat(slices.Repeat([]string{"controller"}, cfg.Controllers), slices.Repeat([]string{"node"}, cfg.Nodes),
		slices.Repeat([]string{"gateway"}, cfg.Gateways)) {
		if _, err := f.Add(role); err != nil {
			return nil, err
		}
	}
	for _, c := range f.Controllers {
		c.Args = append(c.Args, "--peers", f.peers(), "--nodes", strconv.Itoa(cfg.Nodes))
		if !cfg.AwaitInit {
			c.Env = append(slices.Clone(c.Env), MayFound())
		}
	}
	for _, p := range f.All() {
		if err := p.Start(); err != nil {
			f.Close()
			return nil, err
		}
	}
	return f, nil
}

// MayFound returns the setting that lets a controller found a cluster within the hour. It is a variable and no flag, so that
// releases which found a cluster unasked can be started too.
func MayFound() string {
	return "TIDEMARK_INIT_UNTIL=" + time.Now().Add(time.Hour).Format(time.RFC3339)
}

// Add describes one more member of a role, for the caller to start.
func (f *Fleet) Add(role string) (p *Process, err error) {
	list := map[string]*[]*Process{"controller": &f.Controllers, "node": &f.Nodes, "gateway": &f.Gateways}[role]
	id := fmt.Sprintf("%s-%d", role, len(*list)+1)
	p = &Process{ID: id, Dir: filepath.Join(f.cfg.Dir, id), LogPath: filepath.Join(f.cfg.Dir, id+".log"), Env: f.cfg.Env}
	if p.HTTP, err = f.cfg.Ports.Next(1); err != nil {
		return nil, err
	}
	if p.Address, err = f.cfg.Ports.Next(1); err != nil {
		return nil, err
	}
	p.Args = slices.Concat([]string{f.cfg.Program, role, "--supervised", "--id", id, "--data", p.Dir, "--listen", p.HTTP, "--cluster-listen", p.Address},
		f.cfg.Flags[""], f.cfg.Flags[role], f.cfg.Flags[id])
	if role != "controller" {
		p.Args = append(p.Args, "--controllers", f.peers())
	}
	*list = append(*list, p)
	return p, nil
}

func (f *Fleet) peers() string {
	var addresses []string
	for _, c := range f.Controllers {
		addresses = append(addresses, c.Address)
	}
	return strings.Join(addresses, ",")
}

// All returns the controllers, the nodes and the gateways.
func (f *Fleet) All() []*Process { return slices.Concat(f.Controllers, f.Nodes, f.Gateways) }

// Member returns the process with an id, or nil.
func (f *Fleet) Member(id string) *Process {
	for _, p := range f.All() {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// Close kills every member.
func (f *Fleet) Close() {
	var killing sync.WaitGroup
	for _, p := range f.All() {
		killing.Go(p.Kill)
	}
	killing.Wait()
}
