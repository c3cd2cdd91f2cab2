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

// NewRestorer copies text, to which so many sets of labels had been added.
func NewRestorer(text Text, added int) *Restorer {
	copied := Text{Pairs: slices.Clone(text.Pairs), Sets: slices.Clone(text.Sets)}
	return &Restorer{Pool{Text: copied, Added: added}, make([]uint64, len(text.Pairs)/64+1)}
}

// Keep reports whether a set of labels is whole, and lets later ones share its pairs and its variant. No other may be read.
func (p *Restorer) Keep(r Ref) bool {
	if int(r.Base) >= len(p.Sets) || int(r.Variant) > len(p.Sets) {
		return false
	}
	base := wire.NewReader(p.Sets[r.Base:])
	labels := base.Count()
	for range labels {
		if !p.keepPair(base.Uvarint()) || base.Err() != nil {
			return false
		}
	}
	return base.Err() == nil && (r.Variant == 0 || p.keepVariant(r.Variant-1, labels))
}

// keepVariant checks a variant of a base with so many labels.
func (p *Restorer) keepVariant(at uint32, labels int) bool {
	changes := wire.NewReader(p.Sets[at:])
	for range changes.Count() {
		position := changes.Uvarint()
		if position >= uint64(labels) || !p.keepPair(changes.Uvarint()) || changes.Err() != nil {
			return false
		}
	}
	if changes.Err() != nil {
		return false
	}
	p.variants.share(p.Sets, variant(p.Sets[at:]), uint64(at), variant)
	return true
}

func (p *Restorer) keepPair(at uint64) bool {
	const maxLength = 1<<24 - 1 // that labels.Labels can hold
	if at >= uint64(len(p.Pairs)) {
		return false
	}
	if p.checked[at/64]&(1<<(at%64)) != 0 {
		return true
	}
	in := wire.NewReader(p.Pairs[at:])
	if name, value := in.Bytes(), in.Bytes(); in.Err() != nil || max(len(name), len(value)) > maxLength {
		return false
	}
	p.checked[at/64] |= 1 << (at % 64)
	p.pairs.share(p.Pairs, pair(p.Pairs[at:]), at, pair)
	return true
}
