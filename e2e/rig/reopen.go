package rig

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/fleet"
)

// Reopen starts the controller, three nodes and gateway whose folders are in dir, and does not wait for them.
func Reopen(t testing.TB, dir string, flags map[string][]string) *Cluster {
	t.Helper()
	f, err := fleet.Start(fleet.Config{Program: Program(), Dir: dir, Ports: Ports(), Flags: flags, Controllers: 1, Nodes: 3, Gateways: 1})
	require.NoError(t, err)
	t.Cleanup(func() {
		f.Close()
		showLogs(t, dir)
	})
	return &Cluster{Client: NewClient(t, "http://"+f.Gateways[0].HTTP), Fleet: f}
}
