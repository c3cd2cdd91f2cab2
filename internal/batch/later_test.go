package batch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func TestAnEntryCanGrow(t *testing.T) {
	_, samples := example()
	for _, entry := range [][]byte{samples, Stamp{Salt: 1}.Append(nil, samples), Sweep(1), News(nil), new(Deletion).Append(nil)} {
		var want, got Batch
		require.NoError(t, want.Decode(entry))
		require.NoError(t, got.Decode(wiretest.With(t, entry, nil, wiretest.Optional)))
		require.Equal(t, want, got)
		require.ErrorIs(t, got.Decode(wiretest.With(t, entry, nil, wiretest.Required)), wire.ErrVersion)
	}
	_, err := Check([]byte{version, 200})
	require.ErrorIs(t, err, wire.ErrVersion)
}

func recode[T interface{ Append([]byte) []byte }](decode func(*T, []byte) error) func([]byte) ([]byte, error) {
	return func(b []byte) ([]byte, error) {
		var message T
		err := decode(&message, b)
		return message.Append(nil), err
	}
}

func TestMessagesCanGrow(t *testing.T) {
	frame := Frame{{Shard: 3, Data: make([]byte, 20_000), Fence: 1 << 40, Ticket: 5}, {}}
	wiretest.RequireSkips(t, frame.Append(nil), recode((*Frame).Decode), wiretest.Path{frameEntry})
	reply := append(Reply{{Status: Committed, Fence: 2, Barred: true, Oldest: 1, OldestAge: 7}}, exampleReply...)
	wiretest.RequireSkips(t, reply.Append(nil), recode((*Reply).Decode), wiretest.Path{replyOutcome})
	wiretest.RequireSkips(t, Relay{To: "n", Frame: []byte{1}}.Append(nil), recode((*Relay).Decode))
	wiretest.RequireSkips(t, Inquiry{0, 7}.Append(nil), recode((*Inquiry).Decode))
	wiretest.RequireSkips(t, Acked{Cluster: "c", Positions: []cluster.Position{{}, {Index: 1}}}.Append(nil), recode((*Acked).Decode))
}

// A gateway would tell the sender that its sample is bad, and the sender would drop it.
func TestARejectOfAnUnknownCauseIsNotUnderstood(t *testing.T) {
	reply := Reply{{Status: Committed, Result: Result{Rejects: []Reject{{Cause: causeEnd}}}}}
	require.ErrorIs(t, new(Reply).Decode(reply.Append(nil)), wire.ErrVersion)
}
