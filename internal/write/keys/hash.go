package keys

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
)

// Key is a 128-bit hash under a secret.
type Key struct{ A, B uint64 }

// Hasher makes keys under a secret, so senders cannot aim for a collision.
type Hasher struct{ secret *secret }

// blockLen is the most that is hashed with one use of the secret.
const blockLen = 1024

type secret struct {
	words  [blockLen / 16][2]uint64
	length uint64
	rounds [3]uint64
}

// NewHasher returns the same Hasher for the same text, on any machine.
func NewHasher(text string) Hasher {
	random := rand.NewChaCha8(sha256.Sum256([]byte(text)))
	s := new(secret)
	for i := range s.words {
		s.words[i] = [2]uint64{random.Uint64(), random.Uint64()}
	}
	s.length = random.Uint64()
	s.rounds = [3]uint64{random.Uint64(), random.Uint64(), random.Uint64()}
	return Hasher{s}
}

// Sum returns the key of p.
func (h Hasher) Sum(p []byte) Key {
	if len(p) <= blockLen {
		return h.secret.sum(p)
	}
	k := h.secret.sum(nil).With(uint64(len(p))) // as no decoder's sequence begins
	for ; len(p) > 0; p = p[min(len(p), blockLen):] {
		k = k.Then(h.secret.sum(p[:min(len(p), blockLen)]))
	}
	return k
}

// sum is NH, the universal hash of UMAC and VMAC: each pair of words, with secret ones added, is multiplied, and the products
// are summed. Whichever two inputs a sender chooses, they have the same sum under at most one secret in 2^64. That takes
// one multiplication for 16 bytes.
func (s *secret) sum(p []byte) Key {
	hi, lo := bits.Mul64(uint64(len(p)), s.length)
	add := func(a, b uint64, key *[2]uint64) {
		high, low := bits.Mul64(a+key[0], b+key[1])
		var carry uint64
		lo, carry = bits.Add64(lo, low, 0)
		hi, _ = bits.Add64(hi, high, carry)
	}
	// The last pair may overlap the one before. Given the length, the words still tell every byte.
	last := &s.words[len(s.words)-1]
	switch n := len(p); {
	case n >= 16:
		add(word(p[n-16:]), word(p[n-8:]), last)
	case n >= 8:
		add(word(p), word(p[n-8:]), last)
	case n >= 4:
		add(uint64(binary.LittleEndian.Uint32(p)), uint64(binary.LittleEndian.Uint32(p[n-4:])), last)
	case n > 0:
		add(uint64(p[0])|uint64(p[n/2])<<8, uint64(p[n-1]), last)
	default:
		add(0, 0, last)
	}
	for i := 0; i < len(s.words) && len(p) > 16; i++ {
		add(word(p), word(p[8:]), &s.words[i])
		p = p[16:]
	}
	// A Feistel network loses nothing, and makes every part of the key depend on all of the sum.
	hi ^= mix(lo, s.rounds[0])
	lo ^= mix(hi, s.rounds[1])
	hi ^= mix(lo, s.rounds[2])
	return Key{lo, hi}
}

func mix(x, key uint64) uint64 {
	hi, lo := bits.Mul64(x^key, 0x9e3779b97f4a7c15)
	return hi ^ lo
}

// Then returns the key of a sequence: what k stands for, followed by next. The
// zero Key is the empty sequence. Each half is a bijection in either argument.
func (k Key) Then(next Key) Key {
	return Key{
		bits.RotateLeft64((k.A^next.A)*0x9e3779b97f4a7c15, 29),
		bits.RotateLeft64((k.B^next.B)*0xc2b2ae3d27d4eb4f, 31),
	}
}

// With returns the key of k followed by a small number.
func (k Key) With(n uint64) Key { return k.Then(Key{n, n}) }

func word(p []byte) uint64 { return binary.LittleEndian.Uint64(p) }
