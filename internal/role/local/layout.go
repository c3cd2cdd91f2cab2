package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
)

const (
	layoutFile, layoutMagic, layoutVersion = "processes", "TMUP", 1

	// Members' ports lie below the usual range of those of outgoing connections.
	firstPort, portCount = 17000, 15000
)

// Slot is one process of a local cluster, and the addresses that it keeps from run to run.
type Slot struct {
	ID      cluster.ID   `json:"id"`
	Role    cluster.Role `json:"role"`
	Address string       `json:"address"`
	HTTP    string       `json:"http"`
}

// Counts is how many processes of each role to run. 0 means as many as last time, or the default.
type Counts struct{ Nodes, Gateways, Controllers int }

// ownFolder matches the folders that a cluster makes, and those of an empty volume.
var ownFolder = regexp.MustCompile(`^(logs|(controller|node|gateway)-\d+|lost\+found|\..*)$`)

// checkFolder keeps a new cluster out of a folder that is another's. Plain files, such as tokens, may lie beside one.
func checkFolder(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == layoutFile }) {
		return nil
	}
	for _, e := range entries {
		if e.IsDir() && !ownFolder.MatchString(e.Name()) {
			return fault.Invalid("%s holds the folder %q and no cluster; give --data a folder of its own, such as %s", dir, e.Name(), filepath.Join(dir, "tidemark-data"))
		}
	}
	return err
}

// arrange returns the processes to run in cfg.Dir, controllers first, and records them there.
func arrange(cfg Config, ports *Ports) ([]Slot, error) {
	dir, want := cfg.Dir, cfg.Counts
	var last []Slot
	b, err := wire.ReadFile(filepath.Join(dir, layoutFile), layoutMagic, layoutVersion)
	if err == nil {
		err = wire.DecodeJSON(b, &last)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}

	for i := range max(1, want.Gateways, len(OfRole(last, cluster.Gateway))) {
		ports.Claim(loopback(cfg.GatewayPort + i))
	}
	var slots []Slot
	for _, role := range []struct {
		cluster.Role
		want, usual int
	}{{cluster.Controller, want.Controllers, 1}, {cluster.Node, want.Nodes, 3}, {cluster.Gateway, want.Gateways, 1}} {
		have := OfRole(last, role.Role)
		n, err := count(dir, role.Role, have, role.want, role.usual)
		if err != nil {
			return nil, err
		}
		for i := range n {
			s := Slot{ID: nextID(role.Role, slots), Role: role.Role}
			if i < len(have) {
				s = have[i]
			}
			for _, addr := range []*string{&s.Address, &s.HTTP} {
				if *addr, err = keepOrPick(ports, *addr); err != nil {
					return nil, err
				}
			}
			slots = append(slots, s)
		}
	}
	return slots, record(dir, slots)
}

func record(dir string, slots []Slot) error {
	b, err := json.Marshal(slots)
	if err != nil {
		return err
	}
	return wire.WriteFile(filepath.Join(dir, layoutFile), layoutMagic, layoutVersion, b)
}

// nextID follows the highest number in use, since a lower one may have left its folder behind.
func nextID(role cluster.Role, slots []Slot) cluster.ID {
	highest := 0
	for _, s := range OfRole(slots, role) {
		n, _ := strconv.Atoi(strings.TrimPrefix(string(s.ID), string(role)+"-"))
		highest = max(highest, n)
	}
	return cluster.ID(fmt.Sprintf("%s-%d", role, highest+1))
}

func count(dir string, role cluster.Role, have []Slot, want, usual int) (int, error) {
	switch {
	case want == 0 && len(have) == 0:
		return usual, nil
	case want == 0:
		return len(have), nil
	case role == cluster.Controller && len(have) > 0 && want != len(have):
		return 0, fmt.Errorf("the cluster in %s has %d controllers, and `up` cannot change that", dir, len(have))
	case role == cluster.Node && want < len(have):
		for _, s := range have[want:] {
			if _, err := os.Stat(filepath.Join(dir, string(s.ID))); err == nil {
				return 0, fmt.Errorf("the cluster in %s has %d nodes; to run fewer, first `tidemark decommission %s`", dir, len(have), s.ID)
			}
		}
	}
	return want, nil
}

// OfRole returns the slots that have a role, in order.
func OfRole(slots []Slot, role cluster.Role) []Slot {
	var out []Slot
	for _, s := range slots {
		if s.Role == role {
			out = append(out, s)
		}
	}
	return out
}

// keepOrPick returns addr if that is free, or else another free address.
func keepOrPick(ports *Ports, addr string) (string, error) {
	if addr != "" && ports.Claim(addr) {
		return addr, nil
	}
	return ports.Pick(firstPort, portCount, 1)
}
