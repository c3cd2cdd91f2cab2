package remote

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

// Inventory names the objects that hold a shard as it was at a committed position. It never changes.
type Inventory struct {
	Position cluster.Position
	Floor    int64

	state          objects.Object // of size 0 for the empty log
	stateDuplicate objects.Object // or zero
	files          []savedFile
	removals
}

// removals says which samples have left a copy's files, other than by retention.
type removals struct {
	deleted uint64 // the index of the last deletion
	dropped uint64 // the index of the last entry that dropped series of a moved metric
	purged  bool   // the files have nothing of the metrics that have moved away
}

// savedFile is a segment in an Inventory. Its number means nothing.
type savedFile struct {
	shardfile.Holding
	object        objects.Object
	samplesObject objects.Object // if it is remote
	samples       int64
	// inherited says that an earlier inventory had the file, and the replica that made this one did not. Other files may
	// repeat its samples.
	inherited   bool
	catalog     objects.Object // a duplicate of the file's, or zero
	onlyCatalog bool           // Salvage has given up the samples
}

// Objects returns all that the inventory names, each once. The Duplicates come first.
func (inv *Inventory) Objects() (all []objects.Object) {
	seen := map[objects.Object]bool{}
	add := func(o objects.Object) {
		if o.Size > 0 && !seen[o] {
			seen[o] = true
			all = append(all, o)
		}
	}
	for _, o := range inv.Duplicates() {
		add(o)
	}
	for _, f := range inv.files {
		add(f.object)
		add(f.samplesObject)
	}
	add(inv.state)
	return all
}

// Remote returns those of Objects that hold the samples of remote files.
func (inv *Inventory) Remote() (all []objects.Object) {
	for _, f := range inv.files {
		if f.Remote {
			all = append(all, f.samplesObject)
		}
	}
	return all
}

// names reports whether a file is remote, and its samples are one of the inventory's objects.
func (inv *Inventory) names(f *shardfile.File) bool {
	object := f.SamplesObject()
	return f.Remote() && slices.ContainsFunc(inv.files, func(saved savedFile) bool { return saved.samplesObject == object })
}

// remoteThrough returns the index up to which remote files hold all entries.
func (inv *Inventory) remoteThrough() uint64 {
	through := inv.Position.Index
	for _, f := range inv.files {
		if !f.Remote {
			through = min(through, f.After)
		}
	}
	return through
}

// Without returns the inventory less the file that needs an object. It returns false if no file does.
func (inv *Inventory) Without(o objects.Object) (*Inventory, bool) {
	rest := *inv
	rest.files = slices.DeleteFunc(slices.Clone(inv.files), func(f savedFile) bool { return f.object == o || f.samplesObject == o })
	return &rest, len(rest.files) < len(inv.files)
}

// Samples returns how many samples the files have. After a change of primary it counts some twice.
func (inv *Inventory) Samples() (n int64) {
	for _, f := range inv.files {
		n += f.samples
	}
	return n
}

// Times returns the range of the samples. mint is above maxt if there are none.
func (inv *Inventory) Times() (mint, maxt int64) {
	all := segment.NoTimes()
	for _, f := range inv.files {
		all = all.Hull(f.Samples)
	}
	return max(all.MinT, inv.Floor), all.MaxT
}

// The fields of an Inventory.
const (
	inventoryPosition       wire.Field = 1
	inventoryFloor          wire.Field = 2
	inventoryState          wire.Field = 3
	inventoryFile           wire.Field = 4 // repeated
	inventoryDeleted        wire.Field = 5
	inventoryDropped        wire.Field = 6
	inventoryPurged         wire.Field = 7
	inventoryStateDuplicate            = wire.Optional + 64

	savedSamples wire.Field = 1 // of a file
	savedCatalog            = wire.Optional + 65
)

// Append encodes the inventory as docs/internals/formats/checkpoint.md says.
func (inv *Inventory) Append(dst []byte) []byte {
	dst = inventoryPosition.Append(dst, inv.Position.Append)
	dst = inventoryFloor.AppendInt(dst, inv.Floor)
	dst = inventoryState.Append(dst, inv.state.Append)
	for _, f := range inv.files {
		dst = inventoryFile.Append(dst, f.append)
	}
	dst = inventoryDeleted.AppendUint(dst, inv.deleted)
	dst = inventoryDropped.AppendUint(dst, inv.dropped)
	dst = inventoryPurged.AppendBool(dst, inv.purged)
	if inv.stateDuplicate.Size > 0 {
		dst = inventoryStateDuplicate.Append(dst, inv.stateDuplicate.Append)
	}
	return dst
}

func (f savedFile) append(dst []byte) []byte {
	dst = f.object.Append(dst)
	dst = f.Stretch.Append(dst)
	dst = binary.AppendUvarint(dst, uint64(f.Checksum))
	dst = binary.AppendUvarint(dst, uint64(f.samples))
	dst = wire.AppendBool(append(dst, f.Level), f.inherited)
	if f.Remote {
		dst = savedSamples.Append(dst, f.samplesObject.Append)
	}
	if f.catalog.Size > 0 {
		dst = savedCatalog.Append(dst, f.catalog.Append)
	}
	return dst
}

// DecodeInventory reads what Inventory.Append wrote.
func DecodeInventory(data []byte) (*Inventory, error) {
	inv := new(Inventory)
	r := wire.NewReader(data)
	for f := range r.Fields() {
		switch f {
		case inventoryPosition:
			inv.Position = cluster.ReadPosition(r)
		case inventoryFloor:
			inv.Floor = r.Varint()
		case inventoryState:
			inv.state = objects.Read(r)
		case inventoryStateDuplicate:
			inv.stateDuplicate = objects.Read(r)
		case inventoryFile:
			inv.files = append(inv.files, readSavedFile(r))
		case inventoryDeleted:
			inv.deleted = r.Uvarint()
		case inventoryDropped:
			inv.dropped = r.Uvarint()
		case inventoryPurged:
			inv.purged = r.Bool()
		default:
			r.Skip(f)
		}
	}
	return inv, r.Done()
}

func readSavedFile(r *wire.Reader) (f savedFile) {
	f.object = objects.Read(r)
	f.Stretch = shardfile.ReadStretch(r)
	f.Blob = shardfile.Blob{Size: f.object.Size, Checksum: uint32(r.Uvarint())}
	f.samples = int64(r.Uvarint())
	f.Level = r.Byte()
	f.inherited = r.Bool()
	for field := range r.Fields() {
		switch field {
		case savedSamples:
			f.Remote = true
			f.samplesObject = objects.Read(r)
		case savedCatalog:
			f.catalog = objects.Read(r)
		default:
			r.Skip(field)
		}
	}
	return f
}
