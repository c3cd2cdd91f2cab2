package oracle

import (
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"harborline.example/tidemark/internal/bench/world"
)

type series struct {
	labels   labels.Labels
	run      world.Run
	template *world.Template
	past     world.Past
	shift    world.Shift
}

func (s *series) Labels() labels.Labels { return s.labels }

func (s *series) Iterator(chunkenc.Iterator) chunkenc.Iterator {
	return &iterator{series: s, index: s.run.From - 1}
}

type iterator struct {
	*series
	index  int64
	scrape world.Scrape
}

func (it *iterator) Next() chunkenc.ValueType { return it.moveTo(it.index + 1) }

// millis keeps go vet from taking Seek for a botched io.Seeker.
type millis = int64

func (it *iterator) Seek(t millis) chunkenc.ValueType {
	source := it.run.Source
	index := source.After(t - 1 - max(it.shift.By, 0))
	for it.shift.Apply(source.Time(index)) < t {
		index++
	}
	return it.moveTo(max(it.index, it.run.From, index))
}

func (it *iterator) moveTo(index int64) chunkenc.ValueType {
	it.index = it.past.Next(it.run, index)
	if it.index >= it.run.To {
		return chunkenc.ValNone
	}
	it.scrape = it.run.Scrape(it.index)
	it.scrape.Time = it.shift.Apply(it.scrape.Time)
	if it.template.Family.Kind == world.Native {
		return chunkenc.ValHistogram
	}
	return chunkenc.ValFloat
}

func (it *iterator) At() (int64, float64) { return it.scrape.Time, it.template.Value(&it.scrape) }

func (it *iterator) AtHistogram(*histogram.Histogram) (int64, *histogram.Histogram) {
	return it.scrape.Time, it.template.Histogram(&it.scrape)
}

func (it *iterator) AtFloatHistogram(into *histogram.FloatHistogram) (int64, *histogram.FloatHistogram) {
	return it.scrape.Time, it.template.Histogram(&it.scrape).ToFloat(into)
}

func (it *iterator) AtT() int64 { return it.scrape.Time }
func (*iterator) AtST() int64   { return 0 }
func (*iterator) Err() error    { return nil }
