package index

import (
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/store/kept"
)

// A table and each of its columns are items of the node's kept.Budget, which may drop them at any time. A reader keeps what it has
// been given, so that changes no answer. A read holds what it builds until it has its series, and a column that does not fit
// beside all that is held is refused. Rows are never refused, since they take no more than a selection of them does.

// itemBytes is about what the budget takes for an item.
const itemBytes = 160

func bytesOf[T any](list []T) int64 {
	var item T
	return int64(cap(list)) * int64(unsafe.Sizeof(item))
}

func (t *table) bytes() int64 {
	const orderBytes, byHashBytes = 4, 26
	bytes := itemBytes + int64(unsafe.Sizeof(*t)) + bytesOf(t.rows) + orderBytes*int64(cap(t.rows))
	return bytes + bytesOf(t.starts) + bytesOf(t.variants) + bytesOf(t.users) + bytesOf(t.uses) + byHashBytes*int64(len(t.byHash))
}

// bytes includes the sorted codes, which a reader may add with no lock.
func (c *column) bytes() int64 {
	const sortedBytes = 4
	bytes := itemBytes + int64(unsafe.Sizeof(*c)+uintptr(len(c.key.Label))) + bytesOf(c.values) + bytesOf(c.codes) + sortedBytes*int64(c.len())
	if c.key.Names {
		bytes += int64(c.length)
	}
	return bytes + c.bases.bytes() + c.lanes.bytes() + bytesOf(c.replaced)
}

func (p *postings) bytes() int64 { return bytesOf(p.items) + bytesOf(p.chains) }

// install makes t the table. It needs mu.
func (m *Metric) install(t *table, src Source) {
	m.table = t
	if !m.Fleeting {
		t.budget = src.Budget()
	}
	t.item = t.budget.Add(func() {
		if m.mu.TryLock() {
			defer m.mu.Unlock()
			if m.table == t && !t.item.IsHeld() {
				m.dropTable()
			}
		}
	})
}

// weigh follows a growth of the rows. It needs Metric.mu.
func (t *table) weigh(ts *Trials) {
	ts.Hold(t.item)
	t.item.Resize(t.bytes())
}

// dropTable needs mu. Other readers may still have the table, and what they add to it is theirs alone.
func (m *Metric) dropTable() {
	t := m.table
	if t == nil {
		return
	}
	m.table = nil
	t.dropColumns(func(*column) bool { return true })
	t.item.Close()
	t.budget = nil
}

// dropColumns needs Metric.mu.
func (t *table) dropColumns(which func(*column) bool) {
	t.columns = slices.DeleteFunc(t.columns, func(c *column) bool {
		goes := which(c)
		if goes {
			c.item.Close()
		}
		return goes
	})
}

func (t *table) dropColumn(c *column) { t.dropColumns(func(other *column) bool { return other == c }) }

// addColumn adds an empty column. It needs mu.
func (m *Metric) addColumn(t *table, key Key) *column {
	if len(t.columns) == maxColumns {
		t.dropColumn(t.columns[0])
	}
	c := newColumn(key)
	c.item = t.budget.Add(func() {
		if m.mu.TryLock() {
			defer m.mu.Unlock()
			if !c.item.IsHeld() {
				t.dropColumn(c)
			}
		}
	})
	c.item.Resize(c.bytes())
	t.columns = append(t.columns, c)
	return c
}

// find returns a key's column, or nil. One that was refused is forgotten once there is twice the room, since each try costs
// other indexes theirs. It needs Metric.mu.
func (t *table) find(key Key) *column {
	i := slices.IndexFunc(t.columns, func(c *column) bool { return c.key == key })
	if i < 0 {
		return nil
	}
	c := t.columns[i]
	if c.refusedAt > 0 && t.budget.Room()/2 >= c.refusedAt {
		t.dropColumn(c)
		return nil
	}
	c.idle = 0
	c.item.Use()
	return c
}

// growColumn takes one step towards a whole column, and reports whether another is due. It returns nil if the column is refused.
// It needs mu.
func (m *Metric) growColumn(t *table, key Key, src Source, ts *Trials) (_ *column, more bool) {
	c := t.find(key)
	if !ts.mayExtend(c) {
		return nil, false
	}
	if c == nil {
		c = m.addColumn(t, key)
	}
	if c.refusedAt > 0 {
		return nil, false
	}
	if c.isWhole(t) {
		return c, false
	}
	c.extend(t, src, stepRows)
	c.item.Hold() // for Room, even if there is no ts
	defer c.item.Release()
	c.item.Resize(c.bytes())
	if t.budget.Room() < 0 {
		t.dropColumn(c)
		m.addColumn(t, key).refusedAt = c.bytes()
		if ts != nil {
			ts.wasRefused = true
		}
		return nil, false
	}
	ts.Hold(t.item)
	ts.Hold(c.item)
	return c, !c.isWhole(t)
}

// mayExtend takes a column or nil. A read that has been refused one builds no other, and only keeps whole ones up to date.
// Each refusal frees room, so its shards would otherwise take that from each other in turn.
func (ts *Trials) mayExtend(c *column) bool {
	return ts == nil || !ts.wasRefused || (c != nil && c.wasWhole)
}

// Hold keeps an item from being dropped until Release.
func (ts *Trials) Hold(item *kept.Item) {
	if ts != nil && item != nil {
		item.Hold()
		ts.held = append(ts.held, item)
	}
}

// Release lets go of the indexes that the read has held. The reader calls it before it returns, even if it will make another attempt.
func (ts *Trials) Release() {
	for _, item := range ts.held {
		item.Release()
	}
	ts.held = nil
	if !ts.Pending() {
		ts.trials = nil // They have columns too.
	}
}

// IsCramped reports whether a column has been refused. From then on Select passes series that the matchers on such labels would not,
// so the reader must try them on the result. Distinct offers nothing.
func (ts *Trials) IsCramped() bool { return ts.cramped }

// cramp voids the attempt, unless the reader will try its matchers on the result.
func (ts *Trials) cramp() {
	if !ts.cramped && !ts.lenient {
		ts.isVoid = true
	}
	ts.cramped = true
}
