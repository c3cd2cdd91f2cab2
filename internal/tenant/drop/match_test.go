package drop

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
)

var errLate = errors.New("late")

// pace fails at the pause that has the number failsAt.
type pace struct{ compiles, pauses, failsAt int }

func (p *pace) Compile(ms []*labels.Matcher) error {
	p.compiles++
	return pattern.Compile(ms...)
}

func (p *pace) Pause() error {
	if p.pauses++; p.pauses == p.failsAt {
		return errLate
	}
	return nil
}

func seriesOf(metric, value string) []labels.Label {
	return []labels.Label{{Name: "__name__", Value: metric}, {Name: "a", Value: value}}
}

func TestALongMatchCanBeGivenUp(t *testing.T) {
	rules := NewRules([]*Rule{parsed(t, "m{a=~`(?:[xy]*[xy]*){700}[yz]`}")})
	series := seriesOf("m", strings.Repeat("x", 1500)+"z")
	whole := &pace{}
	rule, err := new(Pass).Match(rules, series, whole)
	require.NoError(t, err)
	require.NotNil(t, rule)
	require.Greater(t, whole.pauses, 100)

	cut := &pace{failsAt: 5}
	rule, err = new(Pass).Match(rules, series, cut)
	require.ErrorIs(t, err, errLate)
	require.Nil(t, rule)
	require.Equal(t, 5, cut.pauses)
}

func TestATenantsRulesAllHoldAndKeepFewPrograms(t *testing.T) {
	runtime.GC() // An earlier run's programs must be gone.
	var all []*Rule
	for i := range 30 {
		all = append(all, parsed(t, fmt.Sprintf("m%d{a=~`%d(?:%s){0,900}`}", i, i, strings.Repeat(".", 40))))
	}
	rules, p := NewRules(all), &pace{}
	for i, want := range all {
		require.True(t, pattern.IsCostly(want.Matchers), "it is compiled before any write needs it")
		rule, err := new(Pass).Match(rules, seriesOf(fmt.Sprint("m", i), fmt.Sprint(i, strings.Repeat("x", 80))), p)
		require.NoError(t, err)
		require.Same(t, want, rule)
	}
	require.Equal(t, len(all), p.compiles)
	runtime.GC()
	runtime.GC()
	kept := 0
	for _, r := range all {
		if pattern.IsCompiled(r.Matchers) {
			kept++
		}
	}
	require.Equal(t, 2, kept)
}

func TestCostlyPatternsOnNamesAreLeftToMatch(t *testing.T) {
	for _, expr := range []string{"(?:[xy]*[xy]*){300}z", "(?:[xy]*[xy]*[xy]*[xy]*[xy]*){1000}z"} {
		rules := NewRules([]*Rule{parsed(t, "{__name__=~`"+expr+"`}")})
		require.True(t, new(Pass).MayMatch(rules, strings.Repeat("x", 9000)))
	}
	require.False(t, new(Pass).MayMatch(NewRules([]*Rule{parsed(t, `{__name__=~"go_.*"}`)}), "up"))
}
