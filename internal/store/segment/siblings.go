package segment

import (
	"math"
	"runtime/debug"

	"github.com/prometheus/prometheus/model/labels"
)

// Variant returns a key that sorts next to k: it differs only in its low 32 bits. Variant 0 is k itself.
func (k Key) Variant(n uint32) Key { return Key{k.Hi, k.Lo ^ uint64(n)} }

func (k Key) firstVariant() Key { return k.Variant(uint32(k.Lo)) }

// Variants visits each n for which k.Variant(n) has samples here. One may be the key of an unrelated series.
func (s *Segment) Variants(k Key, visit func(n uint32)) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	if s.lacksVariants(k) {
		return nil
	}
	first := s.records.search(k.firstVariant())
	end := first
	for ; end < s.records.len(); end++ {
		found := s.records.key(end)
		if found.firstVariant() != k.firstVariant() {
			break
		}
		visit(uint32(found.Lo ^ k.Lo))
	}
	return s.records.verify(first-1, end)
}

// fewPages are quicker to read than to index.
const fewPages = 8

// Siblings visits the retired series that have the Source of k, match ms, are wanted, and whose lives overlap a range.
func (s *Segment) Siblings(k Key, ms []*labels.Matcher, in Range, wanted func(Key) bool, visit func(Entry)) error {
	c, err := s.retireesOf(k.Metric(), ms, in.MinT, in.MaxT)
	if err != nil || c.Left() == 0 {
		return err
	}
	if c.left > fewPages {
		bySource, err := s.pagesBySource(k.Metric())
		if err != nil {
			return err
		}
		var runs pageRuns
		for _, page := range bySource[k.Scrape()] {
			if c.runs.has(int(page)) {
				runs.add(pageRun{int(page), int(page) + 1})
			}
		}
		c.setRuns(runs)
	}
	for p := new(Page); c.left > 0; {
		err := c.Step(p, func() {
			for _, row := range p.rows {
				if key, _ := p.Life(row); key.Source() == k.Source() && wanted(key) {
					visit(p.entry(row))
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// pagesBySource returns the pages that list each Key.Scrape of a metric. The first call reads all the metric's pages.
func (s *Segment) pagesBySource(metric uint32) (map[uint16][]uint32, error) {
	if known, ok := s.sourcePages.Load(metric); ok {
		return known.(map[uint16][]uint32), nil
	}
	bySource := map[uint16][]uint32{}
	c, err := s.retireesOf(metric, nil, math.MinInt64, math.MaxInt64)
	for p := new(Page); err == nil && c.Left() > 0; {
		page := uint32(c.runs[0].from)
		err = c.Step(p, func() {
			for _, row := range p.rows {
				key, _ := p.Life(row)
				pages := bySource[key.Scrape()]
				if len(pages) == 0 || pages[len(pages)-1] != page {
					bySource[key.Scrape()] = append(pages, page)
				}
			}
		})
	}
	if err == nil {
		s.sourcePages.Store(metric, bySource)
	}
	return bySource, err
}

// ForgetSources frees the memory that Siblings has taken.
func (s *Segment) ForgetSources() { s.sourcePages.Clear() }
