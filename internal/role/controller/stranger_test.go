package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/role/controller/consensus"
	"harborline.example/tidemark/internal/rpc"
)

// A controller records its cluster's name a moment after its first map, and may stop in between.
func TestAControllerWithAForeignLogAndNoNameGetsNoSeat(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1)
	stray := f.newProcess("stray", cluster.Controller)
	hello := consensus.Hello{Member: cluster.Member{ID: stray.id, Role: cluster.Controller, Address: stray.addr}, Boot: 1, Joining: true}
	hello.End.Term, hello.End.Index = 2, 4
	method := rpc.Method{Name: "raft.hello", Lane: rpc.Control}
	_, _, err := controlapi.Call[consensus.Hello](t.Context(), f.members[0].pool, f.controllers[0].addr, method, controlapi.Encode(hello, nil))
	require.ErrorContains(t, err, "log of another group")
}
