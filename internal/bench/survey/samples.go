package survey

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// samples holds floats by the text of their series' labels.
type samples map[string][]model.SamplePair

func (all samples) add(series string, t int64, v float64) {
	all[series] = append(all[series], model.SamplePair{Timestamp: model.Time(t), Value: model.SampleValue(v)})
}

func (all samples) addFloats(series string, it chunkenc.Iterator) {
	for it.Next() == chunkenc.ValFloat {
		t, v := it.At()
		all.add(series, t, v)
	}
}

func (all samples) keepNewest() {
	for series, list := range all {
		all[series] = list[len(list)-1:]
	}
}

func (all samples) dropStaleMarkers() {
	for series, list := range all {
		all[series] = slices.DeleteFunc(list, func(p model.SamplePair) bool { return value.IsStaleNaN(float64(p.Value)) })
		if len(all[series]) == 0 {
			delete(all, series)
		}
	}
}

// compare returns errWrong if the two differ in more than stale markers, which it drops.
func (all samples) compare(want samples) error {
	all.dropStaleMarkers()
	want.dropStaleMarkers()
	if !maps.EqualFunc(all, want, slices.Equal) {
		return fmt.Errorf("%w: the samples of %d series are not those of the right %d", errWrong, len(all), len(want))
	}
	return nil
}

// samplesOf returns what has been written to the series of a selector, from a time on.
func (d *data) samplesOf(ctx context.Context, selector string, from int64) (samples, error) {
	matchers, err := parseSelector(selector)
	if err != nil {
		return nil, err
	}
	all := samples{}
	err = d.eachSeries(ctx, matchers, from, func(s storage.Series) { all.addFloats(s.Labels().String(), s.Iterator(nil)) })
	return all, err
}
