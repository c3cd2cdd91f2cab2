package gather_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASummaryReadThatIsAlwaysLongIsNotRepeated(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "small")
		f.summarize(t, "large")
		frames := func(metric string) (n int) {
			f.mustRead(t, metric)
			for _, count := range f.sent() {
				n += count
			}
			time.Sleep(2 * time.Second)
			return n
		}
		large := func(b behaviour) int {
			f.all(behaviour{})
			for range 100 {
				frames("small")
			}
			f.all(b)
			return frames("large")
		}
		least, long := large(behaviour{}), behaviour{delay: 150 * time.Millisecond}
		require.Greater(t, large(long), least, "the first time, it looks like a slow node")
		require.Equal(t, least, large(long))
		require.Greater(t, large(behaviour{delay: time.Second}), least, "a read far beyond its usual time is still hedged")
	})
}
