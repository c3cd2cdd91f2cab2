package register

import (
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// The fields of a table, of changes, and of a list of puts.
const (
	itemField     wire.Field = 1 // repeated
	revisionField wire.Field = 2
	sumField      wire.Field = 3
	readAtField              = wire.Optional + 45
	inDoubtField             = wire.Optional + 25
)

// The fields of an item.
const (
	keyField     wire.Field = 1
	versionField wire.Field = 2
	valueField   wire.Field = 3
	numberField  wire.Field = 4 // a row's revision, or a put's previous version
)

func appendItem(dst []byte, r Register, number uint64) []byte {
	return itemField.AppendLarge(dst, len(r.Value), func(b []byte) []byte {
		b = keyField.AppendText(b, r.Key)
		b = versionField.AppendUint(b, uint64(r.Version))
		b = valueField.AppendBytes(b, r.Value)
		return numberField.AppendUint(b, number)
	})
}

func readItem(r *wire.Reader) (item Register, number uint64) {
	for f := range r.Fields() {
		switch f {
		case keyField:
			item.Key = r.Text()
		case versionField:
			item.Version = Version(r.Uvarint())
		case valueField:
			item.Value = slices.Clone(r.Rest())
		case numberField:
			number = r.Uvarint()
		default:
			r.Skip(f)
		}
	}
	return item, number
}

// readItems reads the rest of r, and returns all but the items.
func readItems(r *wire.Reader, each func(item Register, number uint64)) (head Changes) {
	for f := range r.Fields() {
		switch f {
		case itemField:
			each(readItem(r))
		case revisionField:
			head.Revision = r.Uvarint()
		case sumField:
			head.Sum = Sum(r.Uvarint())
		case inDoubtField:
			head.InDoubt = r.Bool()
		case readAtField:
			head.ReadAt = r.Varint()
		default:
			r.Skip(f)
		}
	}
	return head
}

// Append encodes the table. An empty table has no bytes.
func (t *Table) Append(dst []byte) []byte {
	for _, r := range t.rows {
		dst = appendItem(dst, r.Register, r.revision)
	}
	return revisionField.AppendUint(dst, t.revision)
}

// ReadTable decodes the rest of r, as Table.Append wrote it.
func ReadTable(r *wire.Reader) (t Table) {
	t.revision = readItems(r, func(item Register, revision uint64) { t.set(row{item, revision}) }).Revision
	return t
}

// Append encodes the changes.
func (c Changes) Append(dst []byte) []byte {
	for _, r := range c.Registers {
		dst = appendItem(dst, r, 0)
	}
	dst = revisionField.AppendUint(dst, c.Revision)
	dst = sumField.AppendUint(dst, uint64(c.Sum))
	dst = inDoubtField.AppendBool(dst, c.InDoubt)
	return readAtField.AppendInt(dst, c.ReadAt)
}

// ReadChanges decodes the rest of r, as Changes.Append wrote it.
func ReadChanges(r *wire.Reader) Changes {
	var all []Register
	c := readItems(r, func(item Register, _ uint64) { all = append(all, item) })
	c.Registers = all
	return c
}

// AppendPuts encodes a list of puts.
func AppendPuts(dst []byte, puts []Put) []byte {
	for _, p := range puts {
		dst = appendItem(dst, p.Register, uint64(p.Previous))
	}
	return dst
}

// ReadPuts decodes the rest of r, as AppendPuts wrote it.
func ReadPuts(r *wire.Reader) (puts []Put) {
	readItems(r, func(item Register, previous uint64) { puts = append(puts, Put{item, Version(previous)}) })
	return puts
}
