package promote

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func TestARuleTakesAListAsPeopleWriteIt(t *testing.T) {
	r, err := NewRule(false, " b.c, a,,b.c ")
	require.NoError(t, err)
	require.Equal(t, "a, b.c", r.String())
	require.True(t, r.Has("b.c"))
	require.False(t, r.Has("b_c"))
	r.All = true
	require.False(t, r.Has("b.c"))
	require.True(t, r.Has("b_c"))
	for _, list := range []string{"*", strings.Repeat("a", 2000)} {
		_, err = NewRule(false, list)
		require.ErrorContains(t, err, "cannot become a label")
	}
}

func ruleAt(s Schedule, t int64) Rule {
	if i := s.Index(t); i >= 0 {
		return s[i].Rule
	}
	return Rule{}
}

func TestNoChangeRenamesAPointThatMayHaveBeenStored(t *testing.T) {
	rng := suite.Rand(t)
	var own, defaults Schedule
	now := time.Unix(1000, 0)
	for i := range 400 {
		now = now.Add(suite.Duration(rng, time.Minute) - 10*time.Second) // Gateways' clocks differ.
		floor := now.Add(-10 * time.Minute).UnixMilli()
		before, changed := own.Or(defaults), &defaults
		if i > 20 && rng.IntN(2) == 0 {
			changed = &own
		}
		rule := Rule{Names: []string{fmt.Sprint("a", rng.IntN(3))}}
		var err error
		*changed, err = changed.With(rule, now, floor)
		require.NoError(t, err)
		require.NoError(t, changed.Check())
		require.Equal(t, rule, changed.Last().Rule)
		after := own.Or(defaults)
		for at := floor; at < now.Add(Notice).UnixMilli(); at += 997 {
			require.Equal(t, ruleAt(before, at), ruleAt(after, at))
		}
	}
}

func TestARepeatedCommandChangesNothingAndEndlessChangesAreRefused(t *testing.T) {
	var s Schedule
	for i := range 2 * maxChanges {
		var err error
		s, err = s.With(Rule{All: i/2%2 == 0}, time.Unix(1000, 0), 0)
		require.NoError(t, err)
	}
	require.Len(t, s, maxChanges)
	_, err := s.With(Rule{All: true}, time.Unix(1000, 0), 0)
	require.ErrorContains(t, err, "only 100 times")
}
