package batch

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// PassedOn is the ref of an offered series that belongs to a later tier. Its samples get UnknownRef.
const PassedOn = ^Ref(0)

// Offer lets a shard close to the metric of Defines[Index]. The entry carries the quota, so that applying it depends
// on nothing but the log.
type Offer struct {
	Index, Quota int
	Tier         uint8
}

// Offer is Define for a shard of a tier that closes at quota live series of the metric, or never if that is 0.
func (b *Builder) Offer(lset labels.Labels, tier uint8, quota int) Ref {
	ref := b.Define(lset)
	if quota > 0 {
		b.offers.add(append(binary.AppendUvarint(binary.AppendUvarint(b.offers.data, uint64(ref.Slot())), uint64(quota)), tier))
	}
	return ref
}

func readOffers(r *wire.Reader, b *Batch) {
	if r.Len() == 0 {
		return
	}
	n := r.Count()
	if n == 0 {
		r.Failf("an empty list of offers")
	}
	for ; n > 0 && r.Err() == nil; n-- {
		if o := (Offer{Index: int(uint32(r.Uvarint())), Quota: int(uint32(r.Uvarint())), Tier: r.Byte()}); b != nil {
			b.Offers = append(b.Offers, o)
		}
	}
}
