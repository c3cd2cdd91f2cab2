package store_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// bucketsOfLastScrape plays a histogram with the buckets 1, 2 and +Inf, which b and a sender with no name both scrape until b dies.
// The other then misses a scrape, and comes back with some buckets. It returns those that are shown of that scrape.
func bucketsOfLastScrape(t *testing.T, last ...string) (shown []string) {
	sh := storetest.New(t)
	scrape := func(replica string, at int64, buckets ...string) {
		var r storetest.Request
		for _, le := range buckets {
			lset := labels.FromStrings("__name__", "m_bucket", "instance", "0", "le", le)
			r.Samples = append(r.Samples, storetest.Sample{Labels: lset, Replica: replica, T: at, V: float64(at)})
		}
		sh.Send(r)
	}
	const back = 1e9 + 13*15_000
	for at := int64(1e9); at < back; at += 15_000 {
		if at < back-15_000 {
			scrape("", at, "1", "2", "+Inf")
		}
		scrape("b", at+10_000, "1", "2", "+Inf")
	}
	scrape("", back, last...)
	found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	for _, s := range found {
		var got store.Samples
		require.NoError(t, sh.Load(s, back, back, &got))
		if len(got.T) > 0 {
			shown = append(shown, s.Labels().Get("le"))
		}
	}
	slices.Sort(shown)
	return shown
}

func TestATornScrapeOfASenderWithNoNameIsHidden(t *testing.T) {
	require.Empty(t, bucketsOfLastScrape(t, "1", "+Inf"))
}

// The choice does not see bucket 3, which no replica has written. So the scrape passes for the torn one above.
func TestKnownABucketThatOnlyASenderWithNoNameHasCanShowAlone(t *testing.T) {
	var broken error
	if shown := bucketsOfLastScrape(t, "1", "3", "+Inf"); !slices.Equal(shown, []string{"+Inf", "1", "3"}) {
		broken = fmt.Errorf("the scrape shows only %q", shown)
	}
	knownbug.Open(t, "unnamed-senders-bucket-shows-alone", broken)
}
