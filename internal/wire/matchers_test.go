package wire

import (
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestRegularExpressionsAreSharedWhileInUse(t *testing.T) {
	read := func(kind labels.MatchType, name string) *labels.Matcher {
		return NewReader(AppendMatchers(nil, []*labels.Matcher{labels.MustNewMatcher(kind, name, "shared.*")})).Matchers()[0]
	}
	first := read(labels.MatchRegexp, "a")
	require.Same(t, first, read(labels.MatchRegexp, "a"))
	require.Equal(t, `a!~"shared.*"`, read(labels.MatchNotRegexp, "a").String())
	require.Equal(t, `b=~"shared.*"`, read(labels.MatchRegexp, "b").String())
	require.Eventually(t, func() bool {
		runtime.GC()
		_, held := compiled.Load(MatcherText{labels.MatchRegexp, "b", "shared.*"})
		return !held
	}, time.Minute, time.Millisecond)
	runtime.KeepAlive(first)
}
