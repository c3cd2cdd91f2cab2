package usage

import (
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

// maxReaders bounds the pairs of a dashboard and a metric that a gateway remembers, to about 25 MB.
const maxReaders = 100_000

// Readers remembers which dashboards have read which metrics, until the process ends. It is safe for concurrent use.
type Readers struct {
	mu     sync.Mutex
	recent *simplelru.LRU[reader, struct{}]
}

type reader struct {
	of        tenant.ID
	dashboard string
	onName    string // the encoded matchers of a stored selector's metric
}

// NewReaders returns a Readers that knows of none.
func NewReaders() *Readers {
	recent, _ := simplelru.NewLRU[reader, struct{}](maxReaders, nil) // It fails only for a size below 1.
	return &Readers{recent: recent}
}

// Note takes a stored selector that a dashboard has read.
func (r *Readers) Note(dashboard string, ms []*labels.Matcher) {
	onName := slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
	key := reader{tenant.OfSelector(ms), strings.Clone(dashboard), string(wire.AppendMatchers(nil, onName))}
	if len(key.onName) > maxPatternBytes { // Reads still has it.
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent.Add(key, struct{}{})
}

// Of returns, in order, the dashboards that have read the metric of any of one tenant's uses.
func (r *Readers) Of(id tenant.ID, uses []Use) []string {
	r.mu.Lock()
	all := r.recent.Keys()
	r.mu.Unlock()
	isUsed := map[string]bool{}
	for _, u := range uses {
		isUsed[u.Metric] = true
	}
	found := map[string]bool{}
	for _, key := range all {
		if key.of != id || found[key.dashboard] {
			continue
		}
		p := pattern{onName: wire.NewReader([]byte(key.onName)).Matchers()}
		if len(p.onName) == 1 && p.onName[0].Type == labels.MatchEqual {
			found[key.dashboard] = isUsed[p.onName[0].Value]
		} else {
			found[key.dashboard] = slices.ContainsFunc(uses, func(u Use) bool { return p.selects(u.Metric) })
		}
	}
	maps.DeleteFunc(found, func(_ string, hasRead bool) bool { return !hasRead })
	return slices.Sorted(maps.Keys(found))
}
