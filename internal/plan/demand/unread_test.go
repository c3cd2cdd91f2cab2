package demand

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
)

func TestASummaryIsUnreadOnlyIfTheGatewayHasSeenAllOfItsLife(t *testing.T) {
	p := plan.Empty()
	add := func(metric string) plan.ID {
		delta := p.Next(noon)
		id := delta.Add(p, missOf(metric).Leaf, plan.Window{}, "")
		var err error
		p, err = p.Apply(delta)
		require.NoError(t, err)
		return id
	}
	add("older")
	table := New(Config{Plan: func() *plan.Plan { return p }})
	require.Empty(t, table.Unread())
	table.Digest()

	hit := missOf("read")
	hit.Summary = add("read")
	unread := add("unread")
	require.Equal(t, []plan.ID{hit.Summary, unread}, table.Unread())
	table.Record(hit)
	require.Equal(t, []plan.ID{unread}, table.Unread())
}
