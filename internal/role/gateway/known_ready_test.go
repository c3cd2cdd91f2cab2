package gateway

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/knownbug"
)

func TestNoRestartedGatewayIsReadyWhileAShardIsDown(t *testing.T) {
	s := surroundings{unreadable: 1, others: []controlapi.Reach{{Unreadable: 1}}}
	knownbug.Limit(t, "restarted-gateways-stay-unready", s.readiness().ready(t.Context()))
}

func TestAGatewayStaysReadyWhileItsWritesFail(t *testing.T) {
	var s surroundings
	r := s.readiness()
	require.NoError(t, r.ready(t.Context()))
	s.writeErr = errors.New("no primary")
	var broken error
	if r.ready(t.Context()) == nil {
		broken = errors.New("it is still ready")
	}
	knownbug.Limit(t, "ready-while-writes-fail", broken)
}
