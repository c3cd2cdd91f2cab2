package api

import (
	"bytes"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/page"
)

// Prometheus takes its external labels off what it reads back, and merges that with its own series as if it were still sorted.
// But {job, path, region} sorts before {job, region}, and {job, path} after {job}. So such a read is sorted without those labels.
//
// A small read is held and sorted. Of a larger one, a first pass keeps only the series that come too late, and a second sends
// them in their places.

// sortedAtOnce is the most bytes that are held to spare the second pass.
const sortedAtOnce = 256 << 10

var errOrderChanged = fault.Refused("a new series has changed the order of this read; try again")

// A pass runs a read from its beginning.
type pass func(take func([]page.Series) error) error

// A keyed is a series with the labels by which it is ordered.
type keyed struct {
	page.Series
	key labels.Labels
}

func compareKeyed(a, b keyed) int {
	if order := labels.Compare(a.key, b.key); order != 0 {
		return order
	}
	return labels.Compare(a.Labels, b.Labels)
}

// A reordering sends the series of a read in the order that they have without some labels.
type reordering struct {
	without []string
	charge  func(bytes int) error // for the series that come too late
}

func (r reordering) keyed(s page.Series) keyed {
	return keyed{s, labels.NewBuilder(s.Labels).Del(r.without...).Labels()}
}

func (r reordering) send(read pass, send func([]page.Series) error) error {
	late, timely, isWhole, err := r.firstPass(read)
	if err != nil {
		return err
	}
	if isWhole {
		late = append(late, timely...)
	}
	slices.SortFunc(late, compareKeyed)
	if !isWhole {
		if late, err = r.secondPass(read, late, send); err != nil {
			return err
		}
	}
	rest := make([]page.Series, len(late))
	for i, s := range late {
		rest[i] = s.Series
	}
	return send(rest)
}

// firstPass returns the series that belong before an earlier one. It also returns the others, if the whole read is small.
func (r reordering) firstPass(read pass) (late, timely []keyed, isWhole bool, _ error) {
	var (
		highest keyed
		size    int64
	)
	err := read(func(series []page.Series) error {
		for _, s := range series {
			size += s.Bytes()
			k := r.keyed(s)
			if compareKeyed(k, highest) < 0 {
				late = append(late, k.clone())
				if err := r.charge(int(s.Bytes()) + int(k.key.ByteSize())); err != nil {
					return err
				}
				continue
			}
			highest = k
			if size <= sortedAtOnce {
				timely = append(timely, k.clone())
			} else {
				timely = nil
			}
		}
		return nil
	})
	return late, timely, size <= sortedAtOnce, err
}

// clone keeps no page alive.
func (k keyed) clone() keyed {
	return keyed{page.Series{Labels: k.Labels.Copy(), Data: bytes.Clone(k.Data)}, k.key}
}

// secondPass sends the read with the late series in their places. It returns those that belong after its end.
func (r reordering) secondPass(read pass, late []keyed, send func([]page.Series) error) ([]keyed, error) {
	var (
		highest keyed
		sent    int // of late
	)
	err := read(func(series []page.Series) error {
		var ordered []page.Series
		for _, s := range series {
			k := r.keyed(s)
			before, isLate := slices.BinarySearchFunc(late, k, compareKeyed)
			if isLate {
				continue
			}
			if compareKeyed(k, highest) < 0 {
				return errOrderChanged
			}
			highest = k
			for ; sent < before; sent++ {
				ordered = append(ordered, late[sent].Series)
			}
			ordered = append(ordered, s)
		}
		return send(ordered)
	})
	return late[sent:], err
}
