package backup

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
)

// This file handles what Thanos, Cortex and Mimir add to Prometheus' blocks: external labels, tenants, deletion marks and
// downsampling.

// thanosMeta is what Thanos, Cortex and Mimir add to a block's meta.json.
type thanosMeta struct {
	Labels     map[string]string `json:"labels"`
	Downsample struct {
		Resolution int64 `json:"resolution"`
	} `json:"downsample"`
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
	return all.Del("__compactor_shard_id__", "__ingester_id__", "__shard_id__", lateLabel).Labels()
}

// Labels of Cortex's and Mimir's blocks that their queries do not show.
const tenantLabel, lateLabel = "__org_id__", "__out_of_order__"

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

// withoutReplaced drops the blocks that a compactor has marked for deletion, if others hold all that they were made from.
// Those may lack samples on purpose: a second replica's, or deleted ones.
func withoutReplaced(blocks []Block) []Block {
	kept := map[[16]byte]bool{}
	for _, b := range blocks {
		for _, id := range b.Compaction.Sources {
			kept[id] = kept[id] || (!b.marked && b.Thanos.Downsample.Resolution == 0)
		}
	}
	return slices.DeleteFunc(blocks, func(b Block) bool {
		replaced := b.marked && len(b.Compaction.Sources) > 0
		for _, id := range b.Compaction.Sources {
			replaced = replaced && kept[id]
		}
		return replaced
	})
}

// withExternal adds the labels of extra that own lacks.
func withExternal(own, extra labels.Labels) labels.Labels {
	all := labels.NewBuilder(extra)
	own.Range(func(l labels.Label) { all.Set(l.Name, l.Value) })
	return all.Labels()
}

// rawOnly drops downsampled blocks, which hold aggregates and no samples. It fails if one stands for a block that is gone.
func rawOnly(blocks []Block) ([]Block, error) {
	downsampled := func(b Block) bool { return b.Thanos.Downsample.Resolution > 0 }
	raw := map[[16]byte]bool{}
	for _, b := range blocks {
		for _, id := range b.Compaction.Sources {
			raw[id] = raw[id] || !downsampled(b)
		}
	}
	for _, b := range blocks {
		for _, id := range b.Compaction.Sources {
			if !raw[id] {
				return nil, fault.Invalid("nothing was written: block %s is downsampled, so it holds no samples, and no raw block here covers it. "+
					"To go without that time, name only the raw blocks", b.Dir)
			}
		}
	}
	return slices.DeleteFunc(blocks, downsampled), nil
}
