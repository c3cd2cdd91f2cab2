package backup

import (
	"cmp"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
)

// thanosMeta is what Thanos, Cortex and Mimir add to a block's meta.json.
type thanosMeta struct {
	Labels     map[string]string `json:"labels"`
	Downsample struct {
		Resolution int64 `json:"resolution"`
	} `json:"downsample"`
	Files []struct {
		Name string `json:"rel_path"`
		Size int64  `json:"size_bytes"` // 0 if it is not given
	} `json:"files"`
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

// withExternal adds the labels of extra that own lacks.
func withExternal(own, extra labels.Labels) labels.Labels {
	if extra.IsEmpty() {
		return own
	}
	all := labels.NewBuilder(extra)
	own.Range(func(l labels.Label) { all.Set(l.Name, l.Value) })
	return all.Labels()
}
