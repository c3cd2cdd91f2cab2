package route

import (
	"hash/maphash"
	"math/bits"
)

// Key is a 128-bit hash of whatever a decoder has for a series' labels. One
// series may have several keys, but two series must not share one.
type Key struct{ a, b uint64 }

// Hasher makes keys under secret seeds, so senders cannot aim for a collision.
type Hasher struct{ a, b maphash.Seed }

func newHasher() Hasher { return Hasher{maphash.MakeSeed(), maphash.MakeSeed()} }

// Sum returns the key of p.
func (h Hasher) Sum(p []byte) Key { return Key{maphash.Bytes(h.a, p), maphash.Bytes(h.b, p)} }

// Then returns the key of a sequence: what k stands for, followed by next. The
// zero Key is the empty sequence. Each half is a bijection in either argument.
func (k Key) Then(next Key) Key {
	return Key{
		bits.RotateLeft64((k.a^next.a)*0x9e3779b97f4a7c15, 29),
		bits.RotateLeft64((k.b^next.b)*0xc2b2ae3d27d4eb4f, 31),
	}
}

// With returns the key of k followed by a small number.
func (k Key) With(n uint64) Key { return k.Then(Key{n, n}) }
