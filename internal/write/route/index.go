package route

import "sync/atomic"

// keyIndex finds a key's position in a table. It is in stripes, so that growing one is a short pause.
type keyIndex [1 << stripeBits]stripe

const stripeBits = 10

// stripe is open addressing with linear probing. A slot is 32 bits of a key above its position plus one, or 0.
type stripe struct {
	slots []uint64
	used  int
}

func (x *keyIndex) stripe(k Key) *stripe { return &x[k.B>>(64-stripeBits)] }

func slotOf(k Key, pos uint32) uint64 { return k.A&^0xffff_ffff | uint64(pos+1) }

// home takes a slot or a Key.A.
func (s *stripe) home(slot uint64) int { return int(slot >> 32 * uint64(len(s.slots)) >> 32) }

func (s *stripe) after(i int) int {
	i++
	if i == len(s.slots) {
		return 0
	}
	return i
}

// find returns the first position that may be k's and that is accepted.
func (x *keyIndex) find(k Key, accept func(pos uint32) bool) (pos uint32, ok bool) {
	s := x.stripe(k)
	for i := s.home(k.A); s.used > 0 && s.slots[i] != 0; i = s.after(i) {
		if pos := uint32(s.slots[i]) - 1; s.slots[i]>>32 == k.A>>32 && accept(pos) {
			return pos, true
		}
	}
	return 0, false
}

// touch brings where k belongs into the cache.
func (x *keyIndex) touch(k Key) {
	if s := x.stripe(k); s.used > 0 {
		atomic.LoadUint64(&s.slots[s.home(k.A)]) // the compiler would drop a plain load
	}
}

// seek returns where a slot is or, if there is none such, the free place where it belongs.
func (s *stripe) seek(slot uint64) int {
	i := s.home(slot)
	for s.slots[i] != slot && s.slots[i] != 0 {
		i = s.after(i)
	}
	return i
}

func (x *keyIndex) add(k Key, pos uint32) {
	s := x.stripe(k)
	slot := slotOf(k, pos)
	if s.used >= len(s.slots)*3/4 {
		s.resize()
	}
	s.slots[s.seek(slot)] = slot
	s.used++
}

func (s *stripe) resize() {
	old := s.slots
	s.slots = make([]uint64, s.used*7/4+8)
	for _, slot := range old {
		if slot != 0 {
			s.slots[s.seek(slot)] = slot
		}
	}
}

func (x *keyIndex) move(k Key, from, to uint32) {
	s := x.stripe(k)
	s.slots[s.seek(slotOf(k, from))] = slotOf(k, to)
}

func (x *keyIndex) remove(k Key, pos uint32) {
	s := x.stripe(k)
	i := s.seek(slotOf(k, pos))
	s.slots[i] = 0
	for i = s.after(i); s.slots[i] != 0; i = s.after(i) { // These may have passed over it.
		slot := s.slots[i]
		s.slots[i] = 0
		s.slots[s.seek(slot)] = slot
	}
	s.used--
	if s.used < len(s.slots)/4-8 {
		s.resize()
	}
}
