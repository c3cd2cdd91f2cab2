package store

import (
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// definition is a series' labels, taken apart once for all the steps that make it live. Its strings lie in encoded.
type definition struct {
	encoded                  []byte // as wire.AppendLabels writes them
	name, job, instance, pod string
	replica                  string // empty unless it is a stream
	typed                    bool   // it has a label for its type or unit
	weight                   uint8  // see Weight
}

// cutPair takes well-formed pairs.
func cutPair(pairs []byte) (name, value string, rest []byte) {
	if n := int(pairs[0]); n < 0x80 && pairs[1+n] < 0x80 { // nearly all
		end := 2 + n + int(pairs[1+n])
		text := unsafe.String(&pairs[0], len(pairs[:end]))
		return text[1 : 1+n], text[2+n:], pairs[end:]
	}
	name, rest = cutString(pairs)
	value, rest = cutString(rest)
	return name, value, rest
}

func cutString(data []byte) (string, []byte) {
	n, size := uint64(data[0]), 1
	if n >= 0x80 {
		n, size = binary.Uvarint(data)
	}
	data = data[size:]
	return unsafe.String(unsafe.SliceData(data), len(data[:n])), data[n:]
}

func definitionOf(encoded []byte) definition {
	d := definition{encoded: encoded}
	_, size := binary.Uvarint(encoded)
	bytes := 0
	for rest := encoded[size:]; len(rest) > 0; {
		var name, value string
		name, value, rest = cutPair(rest)
		bytes += wire.FlatSize(name) + wire.FlatSize(value)
		switch name {
		case model.MetricNameLabel:
			d.name = value
		case model.JobLabel:
			d.job = value
		case model.InstanceLabel:
			d.instance = value
		case podLabel:
			d.pod = value
		case batch.StreamLabel:
			d.replica = value
		case model.MetricTypeLabel, model.MetricUnitLabel:
			d.typed = d.typed || value != ""
		}
	}
	d.weight = uint8(min(1+bytes/WeightBytes, math.MaxUint8))
	return d
}

// labels builds the label set.
func (d *definition) labels() labels.Labels {
	n, size := binary.Uvarint(d.encoded)
	return wire.LabelsOf(string(d.encoded[size:]), int(n))
}

// key takes a series that is no stream.
func (d *definition) key() segment.Key {
	hi, lo := wire.EncodedSeriesKey(d.encoded, d.name, d.job, d.instance)
	return segment.Key{Hi: hi, Lo: lo}
}

// appendSeries appends the encoded labels of a stream's series, as pairs.SplitStream gives them.
func (d *definition) appendSeries(dst []byte) []byte {
	_, size := binary.Uvarint(d.encoded)
	eachKept := func(visit func(pair []byte)) {
		for all := d.encoded[size:]; len(all) > 0; {
			name, value, rest := cutPair(all)
			if name != batch.StreamLabel && value != "" {
				visit(all[:len(all)-len(rest)])
			}
			all = rest
		}
	}
	var kept uint64
	eachKept(func([]byte) { kept++ })
	dst = binary.AppendUvarint(dst, kept)
	eachKept(func(pair []byte) { dst = append(dst, pair...) })
	return dst
}

// definitions lists what one entry defines. The zero value is empty.
type definitions struct {
	// The entry's defines come first. Then, for each of those that is a stream, comes its series.
	list []definition
	keys []segment.Key // parallel to list
	text []byte        // of the streams' series. When it grows, the earlier ones keep the old memory
}

// read replaces ds with some encoded label sets, whose memory it uses.
func (ds *definitions) read(defines [][]byte) {
	ds.list = ds.list[:0]
	ds.keys = ds.keys[:0]
	ds.text = ds.text[:0]
	for _, encoded := range defines {
		ds.add(encoded)
	}
	for i := range defines {
		if replica := ds.list[i].replica; replica != "" {
			from := len(ds.text)
			ds.text = ds.list[i].appendSeries(ds.text)
			ds.add(ds.text[from:])
			ds.keys[i] = pairs.StreamKey(ds.keys[len(ds.keys)-1], pairs.ReplicaOf(replica))
		}
	}
}

// add leaves the key of a stream to its caller.
func (ds *definitions) add(encoded []byte) {
	d := definitionOf(encoded)
	var key segment.Key
	if d.replica == "" {
		key = d.key()
	}
	ds.list = append(ds.list, d)
	ds.keys = append(ds.keys, key)
}
