package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
)

func TestRemoteReadTakesAnyMatcherThatAQueryDoes(t *testing.T) {
	var choices []string
	for i := range 1500 {
		choices = append(choices, fmt.Sprintf("app%d-[^/]+", i))
	}
	lookups, _, err := new(Server).readQueries([]*prompb.Query{{Matchers: []*prompb.LabelMatcher{
		{Type: prompb.LabelMatcher_EQ, Name: "pa\ufffdth", Value: "/caf\ufffd"},
		{Type: prompb.LabelMatcher_NRE, Name: "path", Value: ".*\ufffd"},
		{Type: prompb.LabelMatcher_RE, Name: "pod", Value: strings.Join(choices, "|")},
	}}}, false)
	require.NoError(t, err)
	ms := lookups[0].Matchers[0]
	require.Equal(t, "pa\ufffdth", ms[0].Name)
	for i, c := range []struct{ selected, other string }{{"/caf\ufffd", "/caf"}, {"/caf", "/caf\ufffd"}, {"app1499-x", "app1500-x"}} {
		require.True(t, ms[i].Matches(c.selected))
		require.False(t, ms[i].Matches(c.other))
	}
}
