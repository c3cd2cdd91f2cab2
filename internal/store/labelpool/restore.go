package labelpool

import (
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// Restorer makes a Pool of a Text that was stored, and may be damaged.
type Restorer struct {
	Pool
	checked []uint64 // a bit for each offset at which a pair is known to be whole
}

// NewRestorer copies text, to which so many sets had been added.
func NewRestorer(text []byte, sets int) *Restorer {
	return &Restorer{Pool{Text: slices.Clone(text), Sets: sets}, make([]uint64, len(text)/64+1)}
}

// Keep reports whether a set is whole, and lets later sets share its pairs. No other set may be read.
func (p *Restorer) Keep(r Ref) bool {
	if r >= Ref(len(p.Text)) {
		return false
	}
	set := wire.NewReader(p.Text[r:])
	for n := set.Count(); n > 0 && set.Err() == nil; n-- {
		if at := set.Uvarint(); at >= uint64(len(p.Text)) || (p.checked[at/64]&(1<<(at%64)) == 0 && !p.keepPair(at)) {
			return false
		}
	}
	return set.Err() == nil
}

func (p *Restorer) keepPair(at uint64) bool {
	const maxLength = 1<<24 - 1 // that labels.Labels can hold
	in := wire.NewReader(p.Text[at:])
	if name, value := in.Bytes(), in.Bytes(); in.Err() != nil || max(len(name), len(value)) > maxLength {
		return false
	}
	p.checked[at/64] |= 1 << (at % 64)
	if slot := p.slotFor(pair(p.Text[at:])); *slot == 0 {
		p.share(slot, at)
	}
	return true
}
