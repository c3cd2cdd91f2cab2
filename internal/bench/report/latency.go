package report

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// bucketRatio is the ratio between the limits of neighbouring buckets, and so the precision of a percentile.
const bucketRatio = 1.01

// Latency is a mergeable distribution of waits. The zero value is empty. It is not safe for concurrent use.
type Latency struct {
	Count  int `json:"count"`
	Failed int `json:"failed"`
	// Paths counts the answers by their Tidemark-Path.
	Paths map[string]int `json:"paths,omitempty"`
	// Buckets[i] counts the successes that took at most bucketRatio^i microseconds, and more than the bucket before.
	Buckets map[int]int `json:"buckets"`
}

// Add counts one request. A failure counts as slower than every success.
func (l *Latency) Add(wait time.Duration, path string, failed bool) {
	l.init()
	l.Count++
	if failed {
		l.Failed++
		return
	}
	l.Buckets[bucketOf(wait)]++
	if path != "" {
		l.Paths[path]++
	}
}

func bucketOf(wait time.Duration) int {
	return int(math.Ceil(math.Log(float64(max(1, wait.Microseconds()))) / math.Log(bucketRatio)))
}

func (l *Latency) init() {
	if l.Buckets == nil {
		l.Buckets = map[int]int{}
	}
	if l.Paths == nil {
		l.Paths = map[string]int{}
	}
}

// Merge adds another distribution.
func (l *Latency) Merge(o *Latency) {
	l.init()
	l.Count += o.Count
	l.Failed += o.Failed
	addCounts(l.Buckets, o.Buckets)
	addCounts(l.Paths, o.Paths)
}

func addCounts[K comparable](dst, src map[K]int) {
	for k, n := range src {
		dst[k] += n
	}
}

// Millis returns the wait within which a share q of the requests ended. If that request failed, it returns the client's
// timeout or the slowest success, whichever is longer, and failed.
func (l *Latency) Millis(q float64) (ms float64, failed bool) {
	rank := int(math.Ceil(q*float64(l.Count) - 1e-9))
	for _, i := range slices.Sorted(maps.Keys(l.Buckets)) {
		ms = math.Round(math.Pow(bucketRatio, float64(i))) / 1000
		rank -= l.Buckets[i]
		if rank <= 0 {
			return ms, false
		}
	}
	if l.Failed == 0 {
		return 0, false
	}
	return max(ms, float64(client.Timeout.Milliseconds())), true
}

// totalMillis returns the sum of the successes' waits.
func (l *Latency) totalMillis() (ms float64) {
	for i, n := range l.Buckets {
		ms += float64(n) * math.Pow(bucketRatio, float64(i)) / 1000
	}
	return ms
}

// Share returns the share of all requests that a path answered.
func (l *Latency) Share(path string) float64 {
	return float64(l.Paths[path]) / float64(max(1, l.Count))
}

// MarshalJSON adds percentiles, for readers that do not want to merge.
func (l *Latency) MarshalJSON() ([]byte, error) {
	type fields Latency
	percentiles := map[string]float64{}
	for name, q := range map[string]float64{"p50": 0.5, "p90": 0.9, "p99": 0.99, "p999": 0.999, "max": 1} {
		percentiles[name], _ = l.Millis(q)
	}
	return json.Marshal(struct {
		Millis map[string]float64 `json:"ms"`
		*fields
	}{percentiles, (*fields)(l)})
}
