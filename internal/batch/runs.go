package batch

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/wire"
)

// Sender says whose samples follow. A new entry has the zero value, History or a Claim. From level.Mended on, a History has the
// Source OwnBackup if it may be one that 0.3.0 made. The other fields are for the replay of Legacy entries.
type Sender struct {
	// Replica is odd for a replica of a pair, and even for a sender that is Exclusive. It is a hash of either's name.
	Replica uint32
	// Patient keeps this replica from taking over from a silent one.
	Patient bool
	// Replaying says that a replica's samples are a long backlog, so that the others' may come in any order with them.
	Replaying bool
	// Eager lets a replica that is Replaying begin a series that no other has offered. Otherwise it gets Alone.
	Eager bool
	// Leads says that other series of a data point will go where this one does. A series that does not know the
	// sender, or its start, then answers Unsure.
	Leads bool
	// Role and Past are those of an exclusive sender.
	Role Role
	Past Past
	// Interval is the seconds between the scrapes of a Named history's target, or 0 if that is not known.
	Interval uint16
	// Source is whose a History is: the Replica that its label names, one of the constants below, or 0 if that is not known.
	Source uint32
	// Kin is shared by the versions of one exclusive sender.
	Kin Kin
	// Start tells apart its processes: it is when the count began, in Unix nanoseconds, unless Role says otherwise, or 0.
	Start int64
	// Claim is set for the samples of an OTLP request, and then nothing else is.
	Claim *Claim
}

// History is the Replica of a restore or an import.
const History = 1

// Sources that are no replica.
const (
	LateSource = 1 + iota // samples that came out of order to a Prometheus which no label names
	OwnBackup             // a backup of the cluster that it is restored into
)

// Records is the source of a History whose floats are no samples: each is the source of the stored sample at its time.
// It is even, and so no replica.
const Records = 1<<32 - 2

// Named reports whether a History had the label of a replica.
func (s Sender) Named() bool { return s.Source > OwnBackup && s.Source != Records }

// Exclusive reports whether the sender shares no series with another such. The first to write a series has it until
// all have stopped, and the others get Taken. A process that runs beside the one that has the series gets Beside.
func (s Sender) Exclusive() bool { return s.Replica != 0 && s.Replica%2 == 0 }

// Run is the samples of one sender: those after the run before it, and below these indexes.
type Run struct {
	Sender
	Floats, Histograms int
}

// The bits of a run's flags.
const patientFlag, sourceFlag, replayingFlag, eagerFlag = 1, 2, 4, 8

// From names the sender of the samples that are added next.
func (b *Builder) From(s Sender) {
	if s != b.sender {
		b.endRun()
		b.sender = s
	}
}

// endRun puts the next samples in a run of their own.
func (b *Builder) endRun() { b.runs.add(b.appendRun(b.runs.data)) }

func (b *Builder) appendRun(dst []byte) []byte {
	var flags byte
	for i, set := range [...]bool{b.sender.Patient, b.sender.Source != 0, b.sender.Replaying, b.sender.Eager, b.sender.role() != 0, b.sender.Leads, b.sender.Kin != 0, b.sender.Claim != nil} {
		if set {
			flags |= 1 << i
		}
	}
	dst = append(binary.AppendUvarint(dst, uint64(b.sender.Replica)), flags)
	if b.sender.Exclusive() {
		dst = binary.AppendVarint(dst, b.sender.Start)
	}
	if flags&sourceFlag != 0 {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.sender.Source)), uint64(b.sender.Interval))
	}
	if flags&roleFlag != 0 {
		dst = append(dst, b.sender.role())
	}
	if flags&kinFlag != 0 {
		dst = binary.AppendUvarint(dst, uint64(b.sender.Kin))
	}
	if flags&claimFlag != 0 {
		dst = b.sender.Claim.append(dst)
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.floats.n)), uint64(b.histograms.n))
}

// readRuns checks that the runs cover the given numbers of samples in order.
func readRuns(r *wire.Reader, floats, histograms int, b *Batch) {
	var last Run
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		replica, flags := uint32(r.Uvarint()), r.Byte()
		from := Sender{Replica: replica, Patient: flags&patientFlag != 0}
		from.Replaying = flags&replayingFlag != 0
		from.Eager = flags&eagerFlag != 0
		from.Leads = flags&leadsFlag != 0
		if from.Exclusive() {
			from.Start = r.Varint()
		}
		if flags&sourceFlag != 0 {
			from.Source, from.Interval = uint32(r.Uvarint()), uint16(r.Uvarint())
		}
		if flags&roleFlag != 0 {
			from.readRole(r)
		}
		if flags&kinFlag != 0 {
			from.Kin = Kin(r.Uvarint())
		}
		if flags&claimFlag != 0 {
			from.Claim = readClaim(r, b)
		}
		run := Run{from, int(r.Uvarint()), int(r.Uvarint())}
		if run.Floats < last.Floats || run.Histograms < last.Histograms {
			r.Failf("runs out of order")
		}
		last = run
		if b != nil {
			b.Runs = append(b.Runs, run)
		}
	}
	if last.Floats != floats || last.Histograms != histograms {
		r.Failf("runs that do not cover the samples")
	}
}
