package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/fault"
)

const (
	// transferTimeout outlasts a failover, and a full node's wait for the series that were loaded earlier to retire.
	transferTimeout = 30 * time.Minute
	progressPeriod  = 2 * time.Second
)

// transfer runs work, and prints its progress meanwhile.
func (r remote) transfer(c console, work func(*backup.Job) error) error {
	client, err := r.client()
	if err != nil {
		return err
	}
	job := &backup.Job{URL: r.base(), Token: r.Token, Client: client, Tenant: r.Tenant, Timeout: transferTimeout}
	var printing sync.WaitGroup
	stopped := make(chan struct{})
	printing.Go(func() {
		for p, began := &job.Progress, time.Now(); ; {
			select {
			case <-stopped:
				return
			case <-time.After(max(progressPeriod, min(time.Since(began)/10, time.Minute))):
			}
			samples := p.Samples.Load()
			line := fmt.Sprintf("%3d%%  %s samples, %s a second", 100*p.Done.Load()/max(p.Total.Load(), 1), humanize.Comma(samples),
				humanize.Comma(int64(float64(samples)/time.Since(began).Seconds())))
			if why := p.Waiting.Swap(nil); why != nil {
				line += "; retrying, as " + *why
			}
			fmt.Fprintln(c.err, printable(line))
		}
	})
	defer printing.Wait()
	defer close(stopped)
	return work(job)
}

func (r remote) print(c console, outcome any, text func(*sheet)) error {
	if r.JSON {
		return json.NewEncoder(c.out).Encode(outcome)
	}
	s := newSheet(c.out)
	text(s)
	return s.Flush()
}

func (r remote) printBackup(c console, dir string, m *backup.Manifest) error {
	samples, bytes := m.Size()
	return r.print(c, map[string]any{"cluster": m.Cluster, "began": m.Began, "samples": samples, "bytes": bytes, "tenants": m.Tenants.String()}, func(s *sheet) {
		s.line("%s is a whole backup of cluster %s: %s samples in %s.", dir, m.Cluster, humanize.Comma(samples), bytesText(bytes))
		s.line("It holds every sample acknowledged before %s, of %s.", m.Began.Format(time.RFC3339), m.Tenants)
		if m.Namespaces > 0 {
			s.line("It also holds %d namespaces of rules.", m.Namespaces)
		}
	})
}

// load runs a restore or an import, and prints what became of the samples.
func (r remote) load(c console, work func(*backup.Job) (backup.Loaded, error)) error {
	var l backup.Loaded
	err := r.transfer(c, func(job *backup.Job) (err error) {
		l, err = work(job)
		return err
	})
	if err != nil && l.Stored+l.Expired+l.Rejected == 0 {
		return err
	}
	if l.Rejected > 0 {
		err = errors.Join(err, fmt.Errorf("%s samples were rejected; for one batch, %s", humanize.Comma(l.Rejected), l.Rejection))
	} else if err == nil && l.Stored == 0 && l.Expired > 0 {
		err = errors.New("every sample is older than the cluster's retention")
	} else if err == nil && l.Stored == 0 && l.Skipped > 0 {
		err = errors.New("no sample lies between --from and --to")
	}
	for _, name := range l.Marked {
		fmt.Fprintln(c.err, printable("Warning: "+name+" is marked for deletion. It is imported, since no other block replaces it."))
	}
	for _, what := range l.Unfitted {
		fmt.Fprintln(c.err, printable("Warning: "+what+"."))
	}
	nameLeftOut(c, l.LeftOut)
	warnOfReplicas(c, l)
	if l.Midway != "" {
		err = errors.Join(err, fmt.Errorf("the samples of %s lie exactly midway between the cluster's, so each scrape probably counts twice", l.Midway))
	}
	if l.Doubled != "" {
		err = errors.Join(err, fmt.Errorf("another replica's scrapes of %s were stored with no name during this load, so both now count. %s", l.Doubled, undoDoubling))
	}
	return errors.Join(err, r.print(c, l, func(s *sheet) {
		s.line("Stored %s samples.", humanize.Comma(l.Stored))
		if l.Resumed > 0 {
			s.line("An earlier run had stored %s of them. With --restart they are sent again.", humanize.Comma(l.Resumed))
		}
		for _, name := range l.Streams {
			s.line("The cluster has another replica's scrapes with no name, so these are kept apart as replica %s. Queries count each scrape once.", name)
		}
		if l.Namespaces+l.KeptNamespaces > 0 {
			s.line("Loaded %d namespaces of rules, and left %d alone that the cluster has already.", l.Namespaces, l.KeptNamespaces)
		}
		if l.Quotas+l.KeptQuotas > 0 {
			s.line("Set the quotas of %d tenants, and left %d alone that had a quota or samples already.", l.Quotas, l.KeptQuotas)
		}
		if l.OtherTenants > 0 {
			s.line("Left out %s samples of other tenants.", humanize.Comma(l.OtherTenants))
		}
		if l.Note != "" {
			s.line("%s", l.Note)
		}
		if l.Skipped > 0 {
			s.line("Left out %s samples before --from or after --to.", humanize.Comma(l.Skipped))
		}
		if l.Expired > 0 {
			s.line("Left out %s samples from before %s, which passed the cluster's retention meanwhile.",
				humanize.Comma(l.Expired), time.UnixMilli(l.Floor).UTC().Format(time.RFC3339))
		}
	}))
}

const undoDoubling = "To undo that, delete those times and load the replicas one after the other, giving each import --label __replica__=NAME"

// warnOfReplicas says where a load could not tell whether the cluster has a second replica's scrapes.
func warnOfReplicas(c console, l backup.Loaded) {
	if l.Doubtful != "" {
		fmt.Fprintln(c.err, printable(fmt.Sprintf("Warning: samples of %s lie between others that the cluster had, and were taken for the same sender's. "+
			"If they are a second replica's, both now count. %s.", l.Doubtful, undoDoubling)))
	}
	if l.Uncompared != "" {
		fmt.Fprintln(c.err, printable("Warning: some series were not checked for a second replica's scrapes, such as "+l.Uncompared))
	}
}

type backupCmd struct {
	Dir string `arg:"" help:"A new or empty folder, or an unfinished backup to resume."`
	remote
}

func (cmd backupCmd) Run(c console) error {
	var m *backup.Manifest
	if err := cmd.transfer(c, func(job *backup.Job) (err error) {
		m, err = job.Save(c, cmd.Dir)
		return err
	}); err != nil {
		return err
	}
	return cmd.printBackup(c, cmd.Dir, m)
}

// loadRange is the times that a restore or an import loads.
type loadRange struct {
	From boundary `env:"-" help:"Leave out earlier samples. Without it, nothing is written if any sample is past the cluster's retention."`
	To   boundary `env:"-" help:"Leave out later samples."`
}

func (r loadRange) span() backup.Span {
	s := backup.AllTime
	if r.From.given {
		s.From = r.From.at.UnixMilli()
	}
	if r.To.given {
		s.To = r.To.at.UnixMilli()
	}
	return s
}

// Validate refuses an empty range.
func (r loadRange) Validate() error {
	if s := r.span(); s.From > s.To {
		return errors.New("--from is after --to")
	}
	return nil
}

type restoreCmd struct {
	Dir         string `arg:"" name:"source" help:"A bucket's URL, or the folder of a finished backup."`
	SkipDamaged bool   `env:"-" help:"Give up the samples of a bucket's damaged objects, so that their shards can open."`
	Check       bool   `env:"-" help:"Only read the backup and check it. This needs no cluster."`
	loadRange
	remote
}

func (cmd restoreCmd) Run(c console) error {
	isBucket := object.IsURL(cmd.Dir)
	switch {
	case isBucket && (cmd.span() != backup.AllTime || cmd.Tenant != ""):
		return fault.Invalid("a bucket is restored whole, so --from, --to and --tenant are only for a folder")
	case isBucket && cmd.Check:
		return cmd.checkBucket(c, cmd.Dir)
	case isBucket:
		return cmd.restoreBucket(c, cmd.Dir, cmd.SkipDamaged)
	case !cmd.Check:
		return cmd.load(c, func(job *backup.Job) (backup.Loaded, error) { return job.Restore(c, cmd.Dir, cmd.span()) })
	}
	m, err := backup.Open(cmd.Dir)
	if err != nil {
		return err
	}
	if err := cmd.transfer(c, func(job *backup.Job) error {
		samples, _ := m.Size()
		job.Progress.Total.Store(samples)
		return backup.Read(c, cmd.Dir, m, counter{&job.Progress})
	}); err != nil {
		return err
	}
	return cmd.printBackup(c, cmd.Dir, m)
}

// counter is a sink that only shows progress.
type counter struct{ *backup.Progress }

func (c counter) Add(s *frame.Series) error {
	c.Done.Store(c.Samples.Add(int64(len(s.T))))
	return nil
}

func (counter) Describe(frame.Metadata) error { return nil }
