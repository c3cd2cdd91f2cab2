package estate

import (
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidemark/internal/bench/remote"
	"harborline.example/tidemark/internal/bench/world"
)

// field is a fact about a source, written in braces in a label's value.
type field uint8

const (
	noField field = iota
	serviceField
	namespaceField
	versionField
	// The fields from here on differ among the pods of a service.
	clusterField
	zoneField
	nodeField
	nodeAddressField
	shardField
	replicaSetField
	podField
	addressField
	uidField
	appIDField
	proxyIDField
)

func fieldNamed(name string) field {
	const names = "service namespace version cluster zone node nodeip shard replicaset pod ip uid appid proxyid"
	i := slices.Index(strings.Fields(names), name)
	if i < 0 {
		panic("estate: no field " + name)
	}
	return field(i + 1)
}

// label is a constant, or a variable whose value has fields.
type label struct {
	name, value string
	// number is the index among its job's labels.
	number uint16

	// variable is the index among its job's variables, or -1.
	variable int
	pieces   []piece
	// ofService is set if all sources of a service have the same value.
	ofService bool
}

// piece is some text and then a field.
type piece struct {
	text  string
	field field
}

// addLabel takes a value such as "app" or "{ip}:8080".
func (j *job) addLabel(name, value string) *label {
	l := &label{name: name, value: value, number: uint16(len(j.labels)), variable: -1}
	j.labels = append(j.labels, l)
	j.constants = append(j.constants, nil)
	if !strings.Contains(value, "{") {
		j.constants[l.number] = remote.AppendLabel(nil, name, []byte(value))
		return l
	}
	l.variable = len(j.variables)
	l.ofService = true
	for rest := value; rest != ""; {
		var p piece
		var found bool
		p.text, rest, found = strings.Cut(rest, "{")
		if found {
			name, rest, _ = strings.Cut(rest, "}")
			p.field = fieldNamed(name)
		}
		l.pieces = append(l.pieces, p)
		l.ofService = l.ofService && p.field < clusterField
	}
	j.variables = append(j.variables, l)
	return l
}

// appendValue appends the value of a variable.
func (r *run) appendValue(b []byte, l *label) []byte {
	for _, p := range l.pieces {
		b = r.appendField(append(b, p.text...), p.field)
	}
	return b
}

func (r *run) appendField(b []byte, f field) []byte {
	svc := &r.service
	pod := r.key + uint64(r.number)<<8
	switch f {
	case serviceField:
		return svc.appendName(b)
	case namespaceField:
		return append(b, svc.Namespace...)
	case versionField:
		return appendInt(append(b, "v1."...), int(svc.key>>40%40))
	case clusterField:
		return appendInt(append(b, "prod-"...), r.slot/podsPerCluster)
	case zoneField:
		return append(append(b, "region-1"...), byte('a'+r.slot/podsPerCluster%zones))
	case nodeField:
		return append(appendAddress(append(b, "ip-"...), r.slot/podsPerNode, '-'), ".region-1.compute.internal"...)
	case nodeAddressField:
		return appendAddress(b, r.slot/podsPerNode, '.')
	case shardField:
		return appendAddress(b, 1<<22+r.slot/podsPerAgent, '.')
	case replicaSetField:
		return r.appendReplicaSet(b)
	case podField:
		// No two pods of a service get the same suffix within 7,000 generations.
		suffix := uint64(r.replica) + uint64(r.number%7000)*maxReplicas
		return appendLetters(append(r.appendReplicaSet(b), '-'), suffix*5_000_011+svc.key>>32, 5)
	case addressField:
		return appendAddress(b, 1<<23|int(world.Mix(pod)>>41), '.')
	case uidField:
		return appendUID(b, pod)
	case appIDField:
		return appendHex(b, pod+2, 4)
	case proxyIDField:
		return appendHex(b, pod+6, 4)
	}
	return b
}

// zones is the number of values of the label zone. Each has whole clusters.
const zones = 5

func (s *Service) appendName(b []byte) []byte {
	b = append(b, s.name...)
	if s.copy > 0 {
		b = appendInt(append(b, '-'), s.copy+1)
	}
	return b
}

// appendReplicaSet changes with each generation only if the service replaces all its pods together.
func (r *run) appendReplicaSet(b []byte) []byte {
	revision := r.service.key
	if r.service.rolls {
		revision += uint64(r.number)
	}
	return appendLetters(append(r.service.appendName(b), '-'), world.Mix(revision), 9)
}

func appendInt(b []byte, n int) []byte { return strconv.AppendInt(b, int64(n), 10) }

func appendAddress(b []byte, n int, separator byte) []byte {
	b = append(b, "10"...)
	for shift := 16; shift >= 0; shift -= 8 {
		b = appendInt(append(b, separator), n>>shift&255)
	}
	return b
}

// appendLetters appends the last digits of n, in the alphabet of Kubernetes' generated names.
func appendLetters(b []byte, n uint64, digits int) []byte {
	const alphabet = "bcdfghjklmnpqrstvwxz2456789"
	for range digits {
		b = append(b, alphabet[n%uint64(len(alphabet))])
		n /= uint64(len(alphabet))
	}
	return b
}

// appendHex appends 16 random digits for each word.
func appendHex(b []byte, key uint64, words int) []byte {
	for i := range uint64(words) {
		h := world.Mix(key + i)
		for range 16 {
			b = append(b, "0123456789abcdef"[h&15])
			h >>= 4
		}
	}
	return b
}

func appendUID(b []byte, key uint64) []byte {
	var space [32]byte
	digits := appendHex(space[:0], key, 2)
	for _, n := range [...]int{8, 4, 4, 4} {
		b = append(append(b, digits[:n]...), '-')
		digits = digits[n:]
	}
	return append(b, digits...)
}

// Place names a pod and where it runs, as a query would.
type Place struct{ Cluster, Zone, Namespace, Service, Pod, Node, NodeAddress string }

// Place describes one of a service's pods at a time.
func (e *Estate) Place(svc Service, replica int, t int64) Place {
	s := e.sourceOf(e.jobs[appJob], svc, replica)
	r := run{source: &s, generation: e.generationAt(&s, t)}
	text := func(f field) string { return string(r.appendField(nil, f)) }
	return Place{
		Cluster: text(clusterField), Zone: text(zoneField), Namespace: svc.Namespace, Service: text(serviceField),
		Pod: text(podField), Node: text(nodeField), NodeAddress: text(nodeAddressField),
	}
}
