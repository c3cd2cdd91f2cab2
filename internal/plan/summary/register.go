package summary

import (
	"sync"
	"unsafe"

	"harborline.example/tidemark/internal/store"
)

// registerLife is how long a feed adds to one register. Its parts then move to a new one, which leaves behind the
// series that none of them has any more.
const registerLife = 30 * 60_000

// register numbers the handles of a feed's series, so that a member takes four bytes to name one. It only grows, so a
// part or a run reads its own copy of the slice without a lock.
type register struct {
	opened int64

	mu    sync.Mutex
	ids   idList
	index index
}

// idList has a series once for each of its lives.
type idList []store.ID

func (l idList) count() int                 { return len(l) }
func (l idList) key(i int) store.ID         { return l[i] }
func (l idList) is(i int, id store.ID) bool { return l[i] == id }

// currentRegister returns the register for the feed's parts to use.
func (f *feed) currentRegister(now int64) *register {
	if r := f.register.Load(); r == nil || now-r.opened >= registerLife {
		f.register.CompareAndSwap(r, &register{opened: now})
	}
	return f.register.Load()
}

// numberLocked returns the place of a handle in p.ids. The part that brings one in is charged for it.
func (p *part) numberLocked(id store.ID) int32 {
	r := p.register
	r.mu.Lock()
	defer r.mu.Unlock()
	i, ok := find(r.index, r.ids, id)
	if !ok {
		i, r.ids = len(r.ids), append(r.ids, id)
		r.index = extend(r.index, r.ids)
		p.idBytes += int64(unsafe.Sizeof(id)) + 8
	}
	p.ids = r.ids
	return int32(i)
}

// followRegisterLocked lets go of an old register, or of an array that the present one has outgrown.
func (p *part) followRegisterLocked(now int64) {
	r := p.feed.currentRegister(now)
	if r == p.register {
		r.mu.Lock()
		p.ids = r.ids
		r.mu.Unlock()
		return
	}
	old := p.ids
	p.register, p.ids, p.idBytes = r, nil, 0
	for i := range p.members {
		p.members[i].number = p.numberLocked(old[p.members[i].number])
	}
}

func (p *part) idLocked(m *member) store.ID { return p.ids[m.number] }
