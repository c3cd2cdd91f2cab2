package gather_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASummaryReadThatIsLongOnManyNodesIsNeitherRepeatedNorGivenUp(t *testing.T) {
	simulate(t, 16, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		for range 100 { // earns credit for hedges
			f.mustRead(t, "a")
		}
		f.sent()
		f.mustRead(t, "a")
		once := f.sent()
		f.all(behaviour{delay: 8 * time.Second})
		require.NotNil(t, f.mustRead(t, "a").answers[0].Summary)
		require.Equal(t, once, f.sent())

		f.all(behaviour{delay: time.Minute})
		require.Nil(t, f.mustRead(t, "a").answers[0].Summary, "the wait must have an end")
	})
}
