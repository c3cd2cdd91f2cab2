package ruler

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

func TestAlertsThatDifferInADisplacedLabelStayDistinct(t *testing.T) {
	sent := func(original string) labels.Labels {
		return withTenant(labels.FromStrings(tenant.Label, "x", tenant.OriginalLabel, original), "shop")
	}
	require.NotEqual(t, sent("a"), sent("b"))
	require.Equal(t, "shop", sent("a").Get(tenant.Label))
}
