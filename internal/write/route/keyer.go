package route

import (
	"errors"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
	"harborline.example/tidemark/internal/write/keys"
)

// These take the place of a series' ref in a keyed request. No store gives them.
var (
	// byKey marks a series that goes with its short key.
	byKey = batch.MakeRef(1<<32-2, 0)
	// unplaced marks a series whose key and shard are to be found from its built labels.
	unplaced = batch.Ref(0)
)

// clusterHasher is the Hasher of a map's KeySecret.
type clusterHasher struct {
	Hasher
	secret string
}

// MaxKeyedLabels is the most labels that a Keyer takes of one series.
const MaxKeyedLabels = keys.MaxLabels

// Keyer finds the key and the shard of one series after another, without building their labels. The key must be that of the
// labels as they are stored. Wherever that is in doubt, the series is left unplaced, and placeByLabels is the slow twin.
//
// Neighbours mostly differ in a label or two. So a decoder sets only the positions that have changed.
type Keyer struct {
	req        *Request
	hasher     *clusterHasher // nil unless the request is keyed
	tenant     tenant.ID
	prefix     string // of the tenant's stored names
	tenantHash uint64
	noted      keys.Names // those that have a role
	labelBytes int64      // of all series so far

	labels     [MaxKeyedLabels + 1]keyedLabel // zero where none is set
	isSet      uint64                         // a bit for each position
	size       int
	sum        Key           // of the labels that are stored as they come
	byRole     [roles]uint64 // a bit for each position
	lastHashed [roles]struct {
		key  Key
		hash uint64
	}
	// changed has a bit for each role that has gained or lost a label since the last End.
	changed uint8

	// These follow from the labels that have roles.
	source        placement.Source
	shard         cluster.ShardID
	storedNameKey Key
	replicas      []labels.Label
	streamKey     Key
	isSpared      bool // by all drop rules
	isPlaced      bool
	hasStream     bool
	storedName    []byte
	drops         drop.Pass
}

type keyedLabel struct {
	labels.Label
	key    Key    // what it adds to the sum
	ownKey Key    // of the name, which the sum gets as it is stored
	hash   uint64 // of a job, an instance or a pod
	role   role
}

// role is what a label does besides being stored.
type role uint8

const (
	noRole role = iota
	nameRole
	jobRole
	instanceRole
	podRole
	replicaRole // Request.nameStream reads it
	roles

	placingRoles = 1<<nameRole | 1<<jobRole | 1<<instanceRole | 1<<podRole
)

// Keyer makes the request name its series by their keys, and returns nil if it cannot. It must come after From and before
// Series. A load keeps to the gateway's table, since a sender that takes a loaded series up must define it to meet its quota.
func (r *Request) Keyer() *Keyer {
	id, err := r.scope.One()
	isLoad := r.history || r.notes != nil || r.lease != nil
	if err != nil || isLoad || r.layout.Level() < level.Grown || r.layout.KeySecret == "" {
		return nil
	}
	hasher := r.w.clusterHasher.Load()
	if hasher == nil || hasher.secret != r.layout.KeySecret {
		hasher = &clusterHasher{keys.NewHasher(r.layout.KeySecret), r.layout.KeySecret}
		r.w.clusterHasher.Store(hasher)
	}
	r.readReplicaLabels()
	k := &r.keyer
	k.req, k.hasher, k.tenant = r, hasher, id
	k.changed = 1<<roles - 1
	k.drops = drop.Pass{}
	k.prefix, _ = id.StoredName("")
	k.tenantHash = placement.HashOf(k.prefix)
	placing := []string{model.MetricNameLabel, model.JobLabel, model.InstanceLabel, placement.PodLabel, batch.StreamLabel, batch.OperatorShardLabel}
	for _, names := range [...][]string{placing, batch.ReplicaLabels[:], r.replicaLabels} {
		for _, name := range names {
			if name != "" {
				k.noted.Add(name)
			}
		}
	}
	return k
}

func (r *Request) isKeyed() bool { return r.keyer.hasher != nil }

// Hasher returns the one from which the keys of labels must come.
func (k *Keyer) Hasher() Hasher { return k.hasher.Hasher }

// NamesWithRoles has every name of which the Keyer needs more than its label's key.
func (k *Keyer) NamesWithRoles() *keys.Names { return &k.noted }

// Set replaces the label at a position. key is as by Hasher.Label. The strings must last until Resolve.
func (k *Keyer) Set(position int, name, value string, key Key) {
	l := &k.labels[position]
	k.takeOut(l, position)
	k.isSet |= 1 << position
	k.size += len(name) + len(value)
	l.Name, l.Value, l.key, l.role = name, value, key, noRole
	if name == "" || value == "" || k.noted.MayHave(name) {
		k.giveRole(l)
		k.byRole[l.role] |= 1 << position
		k.changed |= 1 << l.role
	}
	k.sum = k.sum.Plus(l.key)
}

func (k *Keyer) takeOut(l *keyedLabel, position int) {
	k.sum = k.sum.Minus(l.key)
	k.size -= len(l.Name) + len(l.Value)
	k.byRole[l.role] &^= 1 << position
	k.changed |= 1 << l.role
}

// Keep removes the labels that are not at some positions, which are a bit each.
func (k *Keyer) Keep(positions uint64) {
	for others := k.isSet &^ positions; others != 0; others &= others - 1 {
		position := bits.TrailingZeros64(others)
		k.takeOut(&k.labels[position], position)
		k.labels[position] = keyedLabel{}
	}
	k.isSet &= positions
}

func (k *Keyer) giveRole(l *keyedLabel) {
	switch {
	case l.Name == model.MetricNameLabel:
		l.role, l.key, l.ownKey = nameRole, Key{}, l.key
	case l.Value == "": // Such a label is none.
		l.key = Key{}
	case l.Name == model.JobLabel:
		k.hashForPlacing(l, jobRole, placement.HashOf)
	case l.Name == model.InstanceLabel:
		k.hashForPlacing(l, instanceRole, placement.HashOf)
	case l.Name == placement.PodLabel:
		k.hashForPlacing(l, podRole, placement.NameOf)
	case l.Name == batch.StreamLabel || l.Name == batch.OperatorShardLabel || k.req.replicaLabels.NamesReplica(l.Name):
		l.role, l.key = replicaRole, Key{}
	}
}

// hashForPlacing spares the hash of a label that has only moved, as pod does behind a bucket's le.
func (k *Keyer) hashForPlacing(l *keyedLabel, r role, hash func(value string) uint64) {
	last := &k.lastHashed[r]
	if last.key != l.key {
		last.key = l.key
		last.hash = hash(l.Value)
	}
	l.role = r
	l.hash = last.hash
}

// End gives the request's current series the labels at the first count positions. Without it, the series is left unplaced.
func (k *Keyer) End(count int) {
	k.Keep(1<<count - 1)
	k.EndWith(Key{}, k.size+2*count)
}

// EndWith is End for all labels that are set, and for others that have no role and whose keys have some sum. labelBytes is
// about what all of them take once they are built.
func (k *Keyer) EndWith(others Key, labelBytes int) {
	if k.changed&placingRoles != 0 {
		k.isPlaced = k.placeSource()
	}
	if k.changed&(1<<replicaRole) != 0 {
		k.hasStream = k.keyStream()
	}
	k.changed = 0
	k.labelBytes += int64(labelBytes)
	if s := &k.req.series[len(k.req.series)-1]; k.isPlaced && k.hasStream {
		s.key = others.Plus(k.sum).Plus(k.storedNameKey).Plus(k.streamKey)
		s.place = place{byKey, k.shard}
		s.spared = k.isSpared
		s.source = k.sourceHash()
	}
}

// sourceHash is never 0.
func (k *Keyer) sourceHash() uint32 {
	pod := &k.source.Pod
	sum := pod.Name + 3*pod.Job + 5*pod.Instance + k.streamKey.A + k.tenantHash
	return max(uint32(sum>>32), 1)
}

// first returns the first label that has a role, or an empty one.
func (k *Keyer) first(r role) *keyedLabel {
	return &k.labels[bits.TrailingZeros64(k.byRole[r])]
}

// placeSource sets source, shard, isSpared and storedNameKey, or reports false. A series that has a label twice may be placed
// anywhere, since no stored series has its key.
func (k *Keyer) placeSource() (ok bool) {
	name := k.first(nameRole)
	if bits.OnesCount64(k.byRole[nameRole]) != 1 || name.Value == "" {
		return false
	}
	if name.Value != k.source.Metric {
		k.source.Metric = name.Value
		k.isSpared = k.req.drops != nil && !k.drops.MayMatch(k.req.drops, name.Value)
	}
	k.source.Pod = placement.Pod{Name: k.first(podRole).hash, Job: k.first(jobRole).hash, Instance: k.first(instanceRole).hash}
	stored := k.source
	k.storedNameKey = name.ownKey
	if k.tenant != tenant.Default {
		k.storedName = append(append(k.storedName[:0], k.prefix...), stored.Metric...)
		stored.Metric = unsafe.String(unsafe.SliceData(k.storedName), len(k.storedName))
		k.storedNameKey = k.hasher.Label(model.MetricNameLabel, stored.Metric)
	} else if tenant.IsReserved(stored.Metric) { // It would have the key of another tenant's series.
		return false
	}
	k.shard, ok = k.req.layout.Directory().MaybeShardOf(&stored)
	return ok
}

// keyStream sets streamKey to the key of what nameStream makes of the labels with replicaRole, or reports false.
func (k *Keyer) keyStream() bool {
	r := k.req
	r.list = r.list[:0]
	for positions := k.byRole[replicaRole]; positions != 0; positions &= positions - 1 {
		r.list = append(r.list, k.labels[bits.TrailingZeros64(positions)].Label)
	}
	if k.hasStream && slices.Equal(r.list, k.replicas) { // They have only moved, as behind a bucket's le.
		return true
	}
	k.replicas = append(k.replicas[:0], r.list...)
	r.nameStream()
	lset, _, err := validLabels(r.list, &r.scratch)
	k.streamKey = k.hasher.Labels(lset)
	return err == nil
}

// placeByLabels finds the keys and shards that the Keyer has not. It leaves invalid series for defineUntil to reject.
func (r *Request) placeByLabels() error {
	for i := range r.series {
		s := &r.series[i]
		if s.ref != unplaced {
			continue
		}
		s.ref = noRef
		if err := r.labelsOf(s); errors.Is(err, ErrBadRefs) {
			continue
		} else if err != nil {
			return err
		}
		if lset, err := r.storedLabels(); err == nil {
			s.key = r.keyer.hasher.Labels(lset)
			s.place = place{byKey, r.layout.ShardOf(lset)}
		}
	}
	return nil
}

// preferLabels sends a request with labels at once if it has many samples of each series, as history does. The labels then add
// little, while an unknown key would send all of those samples round twice.
func (r *Request) preferLabels() {
	const manySamples = 16
	if !r.isKeyed() || len(r.floats)+len(r.histograms) < manySamples*len(r.series) {
		return
	}
	for i := range r.series {
		r.series[i].ref = noRef
	}
}

// hasKeys reports whether any of a part's samples goes by key.
func (p *part) hasKeys() bool {
	if !p.isKeyed() {
		return false
	}
	for _, run := range p.Request.runs[p.runs.from:p.runs.to] {
		if slices.ContainsFunc(p.floats[run.from:run.to], func(f floatSample) bool { return f.short != 0 }) {
			return true
		}
	}
	histograms := p.Request.histograms[p.histograms.from:p.histograms.to]
	return slices.ContainsFunc(histograms, func(h histogramSample) bool { return p.series[h.series].ref == byKey })
}
