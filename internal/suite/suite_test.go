package suite

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestASeedChangesOnlyWithTheNameAndTheVariable(t *testing.T) {
	t.Setenv(seedVariable, "")
	first := Rand(t).Uint64()
	require.Equal(t, first, Rand(t).Uint64())
	require.NotEqual(t, first, NamedRand("another").Uint64())
	t.Setenv(seedVariable, "7")
	require.NotEqual(t, first, Rand(t).Uint64())
}

func TestAPropertyMeetsTheSameCasesEachTime(t *testing.T) {
	cases := func() (drawn []int) {
		Check(t, func(t *rapid.T) { drawn = append(drawn, rapid.Int().Draw(t, "n")) })
		return drawn
	}
	require.Equal(t, cases(), cases())
}

func TestOnlyTheFullSuiteRunsLargeTests(t *testing.T) {
	for value, want := range map[string]int{"": 0, "1": 20} {
		t.Setenv(fullVariable, value)
		done := 0
		t.Run("large", func(t *testing.T) {
			Large(t)
			done = Size(2, 20)
		})
		require.Equal(t, want, done)
	}
}
