package host

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestTheFramesOfATickShareAnEntryAndKeepTheirOwnRejects(t *testing.T) {
	r := newRig(t, 1, 1, nil)
	r.control.edit(useKeys)
	r.write()
	r.commit(batch.Entry{Data: sampleEntry("m", 1)})
	var outcomes []batch.Outcome
	r.eventually("the tick commits", func() bool {
		outcomes = submitTogether(t, r.host(0), keyedFrame("m", 3, 3), keyedFrame("m", 1, 9), keyedFrame("m", 4, 4))
		return outcomes[0].Status == batch.Committed
	})
	for i, rejects := range [][]batch.Reject{nil, {{Cause: batch.Conflict}}, nil} {
		require.Equal(t, batch.Committed, outcomes[i].Status, outcomes[i].Cause)
		require.Equal(t, rejects, outcomes[i].Result.Rejects)
		require.Equal(t, outcomes[0].Position, outcomes[i].Position)
	}
}

// submitTogether takes keyed frames of one entry.
func submitTogether(t *testing.T, h *Host, frames ...[]byte) []batch.Outcome {
	var answered sync.WaitGroup
	var calls []*call
	replies := make([][]byte, len(frames))
	for i, frame := range frames {
		answered.Add(1)
		c := &call{memory: new(callMemory), writes: make([]pending, 1), unresolved: 1, answer: func(reply []byte, _ error) {
			replies[i] = reply
			answered.Done()
		}}
		var err error
		c.keys, err = c.frame.DecodeKeyed(frame)
		require.NoError(t, err)
		require.NoError(t, h.resolveKeys(c, false))
		c.writes[0].call = c
		calls = append(calls, c)
	}
	h.submit(calls)
	answered.Wait()
	var outcomes []batch.Outcome
	for _, encoded := range replies {
		var reply batch.Reply
		require.NoError(t, reply.Decode(encoded))
		outcomes = append(outcomes, reply...)
	}
	return outcomes
}

func TestFloatsUnderAnotherFenceHaveAnEntryOfTheirOwn(t *testing.T) {
	var calls []*call
	for _, fence := range []uint64{0, 0, 7} {
		calls = append(calls, &call{frame: batch.Frame{{Shard: 3}}, writes: []pending{{merged: 1, fence: fence}}})
	}
	var m merger
	m.link(calls)
	require.Equal(t, []chain{{shard: 3, first: &calls[0].writes[0]}, {shard: 3, first: &calls[2].writes[0]}}, m.chains)
	require.Same(t, &calls[1].writes[0], calls[0].writes[0].next)
	require.Nil(t, calls[1].writes[0].next)
}
