package segment

import (
	"encoding/binary"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/store/block"
)

// A catalog's pages are in the order of metric and time, so one job's series are spread over all the pages of a metric. A page
// list has the pages in which some label has one value. The lists lie in the label index, as the values of labels of their own,
// which a reader that does not know them never asks for.

// leastListedPages is the smallest catalog that gets page lists.
const leastListedPages = 4

// pagesLabel returns the label whose values are the page lists of another. It is not UTF-8, so no series has it.
func pagesLabel(label string) string { return "\xfe" + label }

// tagOf stands for a value in its block. Values that share a tag and a block get each other's pages, which does no harm.
func tagOf(hash uint64) [4]byte {
	var tag [4]byte
	binary.LittleEndian.PutUint32(tag[:], uint32(hash))
	return tag
}

// A pageRun is the pages in [from, to).
type pageRun struct{ from, to int }

// pageRuns are in order, and none is empty or overlaps another.
type pageRuns []pageRun

// add takes a run that begins no earlier than the last.
func (runs *pageRuns) add(r pageRun) {
	last := len(*runs) - 1
	switch {
	case r.from >= r.to:
	case last >= 0 && r.from <= (*runs)[last].to:
		(*runs)[last].to = max((*runs)[last].to, r.to)
	default:
		*runs = append(*runs, r)
	}
}

func (runs pageRuns) pages() (n int) {
	for _, r := range runs {
		n += r.to - r.from
	}
	return n
}

func (runs pageRuns) has(page int) bool {
	i := sort.Search(len(runs), func(i int) bool { return runs[i].to > page })
	return i < len(runs) && runs[i].from <= page
}

func (runs pageRuns) append(dst []byte) []byte {
	end := 0
	for _, r := range runs {
		more := uint64(r.to - r.from - 1)
		dst = binary.AppendUvarint(dst, uint64(r.from-end)<<1|min(more, 1))
		if more > 0 {
			dst = binary.AppendUvarint(dst, more)
		}
		end = r.to
	}
	return dst
}

// pageSet has a bit for each page of a run.
type pageSet struct {
	pageRun
	bits []uint64
}

// addEncoded adds those pages of an encoded list that are in the set's run.
func (s *pageSet) addEncoded(list []byte) error {
	const maxPages = 1 << 32
	in := block.NewInput(list)
	for end := 0; in.Len() > 0 && end < s.to; {
		head, more := in.Uvarint(), uint64(0)
		if head&1 != 0 {
			more = in.Uvarint()
		}
		if head > maxPages || more > maxPages {
			return block.ErrCorrupt
		}
		from := end + int(head>>1)
		end = from + 1 + int(more)
		for page := max(from, s.from); page < min(end, s.to); page++ {
			s.bits[(page-s.from)/64] |= 1 << ((page - s.from) % 64)
		}
	}
	return in.Err()
}

// keep returns the pages of some runs that are in the set.
func (s *pageSet) keep(runs pageRuns) (kept pageRuns) {
	for _, r := range runs {
		for page := r.from; page < r.to; page++ {
			if s.bits[(page-s.from)/64]>>((page-s.from)%64)&1 != 0 {
				kept.add(pageRun{page, page + 1})
			}
		}
	}
	return kept
}

// narrowByLists drops the pages that lack the values which a matcher demands, if those are cheaper to look up than the pages are to read.
func (c *Cursor) narrowByLists() error {
	s := c.s
	if c.left < 2 || s.pages.len() < leastListedPages {
		return nil
	}
	_, isNamed := MetricOf(c.ms)
	for _, m := range c.ms {
		if c.left < 2 || (isNamed && m.Name == NameLabel) || pattern.OutlineOf(m).Negated || m.Matches("") {
			continue
		}
		from, to, err := s.blocksOf(pagesLabel(m.Name))
		if err != nil {
			return err
		}
		if from == to {
			continue
		}
		hashes, ok, err := c.demandedBy(m)
		if err != nil {
			return err
		}
		if !ok {
			continue
		}
		set := pageSet{pageRun: pageRun{c.runs[0].from, c.runs[len(c.runs)-1].to}}
		set.bits = make([]uint64, (set.to-set.from)/64+1)
		for _, hash := range hashes {
			if err := s.addPagesOf(&set, m.Name, hash); err != nil {
				return err
			}
		}
		c.setRuns(set.keep(c.runs))
	}
	return nil
}

// demandedBy returns the hashes of the values that a matcher accepts, or false if those are too many to find or to look up.
func (c *Cursor) demandedBy(m *labels.Matcher) (hashes []uint64, ok bool, err error) {
	const blocksPerPage = 4 // that take as long to read
	limit := blocksPerPage * c.left
	o := pattern.OutlineOf(m)
	if o.Listed {
		for _, value := range o.Values[:min(len(o.Values), limit)] {
			hashes = append(hashes, xxh3.HashString(value))
		}
		return hashes, len(o.Values) <= limit, nil
	}
	from, to, err := c.s.blocksOf(m.Name)
	if err != nil || to-from > limit {
		return nil, false, err
	}
	err = c.s.eachValue(m.Name, from, to, func(value string, _ []byte) {
		if o.Matches(m, value) {
			hashes = append(hashes, xxh3.HashString(value))
		}
	})
	return hashes, len(hashes) <= limit, err
}

// addPagesOf adds the pages in which a label has the value with some hash.
func (s *Segment) addPagesOf(set *pageSet, label string, hash uint64) (err error) {
	label = pagesLabel(label)
	wanted := tagOf(hash)
	i := s.labels.blocks.search(Key{xxh3.HashString(label), hash})
	var lists [][]byte
	err = s.eachValue(label, i, i+1, func(tag string, list []byte) {
		if tag == string(wanted[:]) {
			lists = append(lists, list)
		}
	})
	for i := 0; i < len(lists) && err == nil; i++ {
		err = set.addEncoded(lists[i])
	}
	return err
}
