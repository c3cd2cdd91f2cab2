package backup

import (
	"cmp"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
)

// thanosMeta is what Thanos, Cortex and Mimir add to a block's meta.json.
type thanosMeta struct {
	Labels     map[string]string `json:"labels"`
	Source     string            `json:"source"` // the component that wrote it
	Downsample struct {
		Resolution int64 `json:"resolution"`
	} `json:"downsample"`
	Files []struct {
		Name string `json:"rel_path"`
		Size int64  `json:"size_bytes"` // 0 if it is not given
	} `json:"files"`
	// Rewrites has the sources of each block that this one is a rewrite of. Compaction.Sources then begins anew.
	Rewrites []struct {
		Sources []ulid.ULID `json:"sources"`
	} `json:"rewrites"`
}

// external returns the labels that b's series get if they lack them: its own, and then those of given. An empty one in
// given removes the block's.
func (b Block) external(given map[string]string) labels.Labels {
	all := labels.NewBuilder(labels.FromMap(given))
	for name, value := range b.Thanos.Labels {
		if mine, ok := given[name]; !ok || mine != "" {
			all.Set(name, value)
		}
	}
	if given[tenantLabel] == "" {
		all.Del(tenantLabel)
	}
	// These say how a block was written, and would split one series.
	return all.Del(shardLabel, "__ingester_id__", "__shard_id__", lateLabel).Labels()
}

// statesLabels reports whether b's external labels are in its meta.json or its series. Prometheus' own blocks have them nowhere.
func (b Block) statesLabels() bool { return b.Thanos.Labels != nil || b.Thanos.Source != "" }

// has reports whether b has these external labels, and lacks those with an empty value.
func (b Block) has(these map[string]string) bool {
	for name, value := range these {
		if b.Thanos.Labels[name] != value {
			return false
		}
	}
	return true
}

// receiveTenantLabel is where Thanos Receive names a block's tenant, unless it is told otherwise. Its queries show it.
const receiveTenantLabel = "tenant_id"

// Labels of Cortex's and Mimir's blocks that their queries do not show.
const tenantLabel, lateLabel, shardLabel = "__org_id__", "__out_of_order__", "__compactor_shard_id__"

// oneTenant fails if the series of several tenants would be merged unasked.
func oneTenant(blocks []Block, given map[string]string) error {
	if _, said := given[tenantLabel]; said {
		return nil
	}
	var first string
	for _, b := range blocks {
		tenant := b.Thanos.Labels[tenantLabel]
		first = cmp.Or(first, tenant)
		if tenant != "" && tenant != first {
			return fault.Invalid("nothing was written: the blocks are of the tenants %q and %q. Import each with a --tenant or a --label of its own, "+
				"or give --label %s= to merge them", first, tenant, tenantLabel)
		}
	}
	return nil
}

// labeller gives series the external labels that they lack.
type labeller struct {
	extra   []labels.Label
	builder labels.ScratchBuilder
}

func newLabeller(extra labels.Labels) *labeller {
	l := new(labeller)
	extra.Range(func(one labels.Label) { l.extra = append(l.extra, one) })
	return l
}

// complete merges the two sorted lists. A label with no value is left out, and so takes an external one of its name away.
func (l *labeller) complete(own labels.Labels) labels.Labels {
	if len(l.extra) == 0 {
		return own
	}
	l.builder.Reset()
	rest := l.extra
	own.Range(func(one labels.Label) {
		for ; len(rest) > 0 && rest[0].Name <= one.Name; rest = rest[1:] {
			if rest[0].Name != one.Name {
				l.builder.Add(rest[0].Name, rest[0].Value)
			}
		}
		if one.Value != "" {
			l.builder.Add(one.Name, one.Value)
		}
	})
	for _, one := range rest {
		l.builder.Add(one.Name, one.Value)
	}
	return l.builder.Labels()
}
