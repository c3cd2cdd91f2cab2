package host

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/replica"
)

// A restarted replica is not trusted by itself, since its disk may be an old one. A seal is the exception. At a clean stop, the
// node records the end of each shard's log under a token that the shard's view names. No older disk can have that record, so a
// shard with only two replicas can resume from the sealed one alone.

const (
	sealsMagic   = "TMSE"
	sealsVersion = 1
)

// The file has a sealField for each shard, with the other fields inside.
const (
	sealField      wire.Field = 1
	sealShardField wire.Field = 1
	sealTokenField wire.Field = 2
	sealEndField   wire.Field = 3
)

// Seal stops the protocol, and records in Config.SealFile how far each shard had got. Only Close may follow.
// Without that record the next start is like one after a crash, so a failure is only logged.
func (h *Host) Seal() {
	h.mu.Lock()
	h.stop()
	seals := h.node.Seals()
	h.mu.Unlock()
	if err := wire.WriteFile(h.cfg.SealFile, sealsMagic, sealsVersion, appendSeals(nil, seals)); err != nil {
		h.cfg.Logger.Warn("cannot record the clean stop, so a shard with only two copies will need both to start", "err", err)
	}
}

func (h *Host) loadSeals() (seals map[cluster.ShardID]replica.Seal) {
	payload, err := wire.ReadFile(h.cfg.SealFile, sealsMagic, sealsVersion)
	if err == nil {
		seals, err = decodeSeals(payload)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.cfg.Logger.Warn("ignoring the record of the last clean stop", "err", err)
	}
	return seals
}

func appendSeals(b []byte, seals map[cluster.ShardID]replica.Seal) []byte {
	for _, id := range slices.Sorted(maps.Keys(seals)) {
		b = sealField.Append(b, func(b []byte) []byte {
			b = sealShardField.AppendUint(b, uint64(id))
			b = sealTokenField.AppendUint(b, seals[id].Token)
			return sealEndField.Append(b, seals[id].End.Append)
		})
	}
	return b
}

func decodeSeals(payload []byte) (map[cluster.ShardID]replica.Seal, error) {
	seals := map[cluster.ShardID]replica.Seal{}
	r := wire.NewReader(payload)
	for f := range r.Fields() {
		if f != sealField {
			r.Skip(f)
			continue
		}
		id, seal := readSeal(r)
		seals[id] = seal
	}
	if err := r.Done(); err != nil {
		return nil, err
	}
	return seals, nil
}

func readSeal(r *wire.Reader) (id cluster.ShardID, seal replica.Seal) {
	for f := range r.Fields() {
		switch f {
		case sealShardField:
			id = cluster.ShardID(r.Uvarint())
		case sealTokenField:
			seal.Token = r.Uvarint()
		case sealEndField:
			seal.End = cluster.ReadPosition(r)
		default:
			r.Skip(f)
		}
	}
	return id, seal
}
