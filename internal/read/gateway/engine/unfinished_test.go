package engine_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestAnUnfinishedLoadDoesNotVouchForStaleSteps(t *testing.T) {
	m, req := newMidway(t), lastHour(`sum(g)`, noon)
	m.SliceAt(engine.MaxPoints)
	m.check(lastHour(req.Query, noon-50*minute))
	m.SliceAt(40)
	m.load(noon-55*minute, `g{i="late"} 1000`)

	ctx, cancel := context.WithCancel(t.Context())
	m.event = cancel
	_, err := m.Query(ctx, req)
	require.ErrorIs(t, err, context.Canceled)
	m.check(req)
}

// Either slice may have read a branch of the log that is later cut off, so no one position stands for both.
func TestSlicesFromTwoEpochsAreNotReused(t *testing.T) {
	m, req := newMidway(t), lastHour(`sum(g)`, noon)
	m.event = func() {
		for _, sh := range m.shards {
			sh.Epoch++
		}
		m.load(noon+15*second, `g{i="0"} 1`)
	}
	m.check(req)
	require.Nil(t, m.event)
	m.wantTrace(req, engine.PathExact, false)
	m.wantTrace(req, engine.PathExact, true)
}
