package route

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/tenant"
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

// Keyer finds the key and the shard of one series after another, without building their labels. The key must be that of the
// labels as they are stored. Wherever that is in doubt, the series is left unplaced, and placeByLabels is the slow twin.
type Keyer struct {
	req    *Request
	hasher *clusterHasher // nil unless the request is keyed
	tenant tenant.ID
	prefix string // of the tenant's stored names
	// noted has a bit for the length and first byte of each name that note must see.
	noted      [32]uint32
	labelBytes int64 // of all series so far

	// Of the current series.
	sum      Key
	count    int
	source   placement.Source
	nameKey  Key
	isOdd    bool
	replicas []labels.Label // those that nameStream reads

	// Neighbours mostly have the same source and replica, so the last results are kept.
	lastSource   placement.Source
	lastShard    cluster.ShardID
	lastNameKey  Key
	lastSpared   bool
	lastReplicas []labels.Label
	streamKey    Key
	hasStreamKey bool
	storedName   []byte
}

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
	*k = Keyer{req: r, hasher: hasher, tenant: id}
	k.prefix, _ = id.StoredName("")
	placing := []string{model.MetricNameLabel, model.JobLabel, model.InstanceLabel, placement.PodLabel, batch.StreamLabel, batch.OperatorShardLabel}
	for _, names := range [...][]string{placing, batch.ReplicaLabels[:], r.replicaLabels} {
		for _, name := range names {
			if name != "" {
				k.noted[len(name)%32] |= 1 << (name[0] % 32)
			}
		}
	}
	return k
}

func (r *Request) isKeyed() bool { return r.keyer.hasher != nil }

// Hasher returns the one from which the keys of labels must come.
func (k *Keyer) Hasher() Hasher { return k.hasher.Hasher }

// Add takes a label of the current series, and its key as by Hasher.Label. The strings must last until Resolve.
func (k *Keyer) Add(name, value string, key Key) {
	k.count++
	k.labelBytes += int64(len(name) + len(value) + 2)
	if name == "" || value == "" || k.noted[len(name)%32]>>(name[0]%32)&1 != 0 {
		k.note(name, value, key)
		return
	}
	k.sum = k.sum.Plus(key)
}

func (k *Keyer) note(name, value string, key Key) {
	once := func(field *string) {
		k.isOdd = k.isOdd || *field != ""
		*field = value
	}
	switch {
	case name == model.MetricNameLabel:
		k.isOdd = k.isOdd || value == ""
		once(&k.source.Metric)
		k.nameKey = key
		return
	case value == "": // Such a label is none.
		return
	case name == model.JobLabel:
		once(&k.source.Job)
	case name == model.InstanceLabel:
		once(&k.source.Instance)
	case name == placement.PodLabel:
		once(&k.source.Pod)
	case name == batch.StreamLabel || name == batch.OperatorShardLabel || k.req.replicaLabels.NamesReplica(name):
		k.replicas = append(k.replicas, labels.Label{Name: name, Value: value})
		return
	}
	k.sum = k.sum.Plus(key)
}

// GiveUp says that the decoder cannot Add all labels of the current series.
func (k *Keyer) GiveUp() { k.isOdd = true }

// End gives the request's current series the labels that were added since the last End.
func (k *Keyer) End() {
	s := &k.req.series[len(k.req.series)-1]
	if !k.isOdd && k.count < MaxLabels && k.source.Metric != "" && k.placeSource() && k.keyStream() {
		s.key = k.sum.Plus(k.lastNameKey).Plus(k.streamKey)
		s.place = place{byKey, k.lastShard}
		s.spared = k.lastSpared
	}
	k.sum = Key{}
	k.count = 0
	k.source = placement.Source{}
	k.isOdd = false
	k.replicas = k.replicas[:0]
}

// placeSource sets lastShard, lastNameKey and lastSpared, or reports false.
func (k *Keyer) placeSource() bool {
	if k.source == k.lastSource {
		return true
	}
	stored, nameKey := k.source, k.nameKey
	if k.tenant != tenant.Default {
		k.storedName = append(append(k.storedName[:0], k.prefix...), stored.Metric...)
		stored.Metric = unsafe.String(unsafe.SliceData(k.storedName), len(k.storedName))
		nameKey = k.hasher.Label(model.MetricNameLabel, stored.Metric)
	} else if tenant.IsReserved(stored.Metric) { // It would have the key of another tenant's series.
		return false
	}
	shard, ok := k.req.layout.Directory().MaybeShardOf(&stored)
	if ok {
		k.lastSource = k.source
		k.lastShard = shard
		k.lastNameKey = nameKey
		k.lastSpared = k.req.drops != nil && !k.req.drops.MayMatch(k.source.Metric)
	}
	return ok
}

// keyStream sets streamKey to the key of what nameStream makes of the series' replicas, or reports false.
func (k *Keyer) keyStream() bool {
	if k.hasStreamKey && slices.Equal(k.replicas, k.lastReplicas) {
		return true
	}
	r := k.req
	r.list = append(r.list[:0], k.replicas...)
	r.nameStream()
	lset, _, err := validLabels(r.list, &r.scratch)
	k.lastReplicas = append(k.lastReplicas[:0], k.replicas...)
	k.streamKey = k.hasher.Labels(lset)
	k.hasStreamKey = err == nil
	return k.hasStreamKey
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
