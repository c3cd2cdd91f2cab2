package cli

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/bucket"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

// bucketFlags are the controllers' settings of the bucket.
type bucketFlags struct {
	Bucket         bucketURL `placeholder:"URL" help:"Keep a backup at s3://BUCKET/PREFIX or file:///FOLDER, at most 15 minutes behind. The nodes need its credentials. It stays as last time, until this is none."`
	LocalRetention *duration `placeholder:"15d" help:"Keep older samples only in the bucket, from which they are read more slowly. It stays as last time; 0 moves no more of them."`
}

// bucketURL is clean, or cluster.NoBucket, or empty if none was given.
type bucketURL string

func (b *bucketURL) UnmarshalText(text []byte) (err error) {
	clean := string(text)
	if clean != "" && clean != cluster.NoBucket {
		clean, err = object.CleanURL(clean)
	}
	*b = bucketURL(clean)
	return err
}

// localRetention returns the flag as cluster.Member has it.
func (f bucketFlags) localRetention() int64 {
	switch {
	case f.LocalRetention == nil:
		return 0
	case *f.LocalRetention == 0:
		return cluster.NoLocalRetention
	}
	return time.Duration(*f.LocalRetention).Milliseconds()
}

func (f bucketFlags) checkBucket() error {
	if f.localRetention() > 0 && (f.Bucket == "" || f.Bucket == cluster.NoBucket) {
		return fault.Invalid("--local-retention needs --bucket")
	}
	return nil
}

func (f bucketFlags) bucketArgs() (args []string) {
	if f.Bucket != "" {
		args = append(args, "--bucket", string(f.Bucket))
	}
	if f.LocalRetention != nil {
		args = append(args, "--local-retention", f.LocalRetention.String())
	}
	return args
}

const (
	promisedLag = 15 * time.Minute
	syncTimeout = 7 * 24 * time.Hour
)

type bucketCmd struct {
	remote
	Show bucketShowCmd `cmd:"" default:"withargs" help:"Show how far the bucket is complete (the default)."`
	Sync bucketSyncCmd `cmd:"" help:"Return once the bucket has all that was acknowledged before."`
}

type bucketShowCmd struct{}

func (bucketShowCmd) Run(c console, parent *bucketCmd) error {
	st, err := parent.report(c, http.MethodGet, "/api/v1/bucket", nil)
	switch {
	case err != nil || st.URL == "":
		return err
	case len(st.Problems) > 0:
		return fault.Refused("degraded: %s", st.Problems[0])
	case st.Through.IsZero():
		return fault.Refused("degraded: the backup is not whole yet")
	case st.LagSeconds > promisedLag.Seconds():
		return fault.Refused("degraded: the bucket is over 15 minutes behind")
	}
	return nil
}

type bucketSyncCmd struct {
	Overwrite bool `env:"-" help:"Give up the writes that the bucket has and the cluster has lost, after its folders were put back."`
}

func (cmd bucketSyncCmd) Run(c console, parent *bucketCmd) error {
	parent.timeout = syncTimeout
	_, err := parent.report(c, http.MethodPost, "/api/v1/admin/bucket/sync", url.Values{"overwrite": {strconv.FormatBool(cmd.Overwrite)}})
	return err
}

func (cmd *bucketCmd) report(c console, method, path string, form url.Values) (st bucket.Status, err error) {
	err = cmd.show(c, method, path, form, &st, func(s *sheet) { printBucket(s, st) })
	return st, err
}

func printBucket(s *sheet, st bucket.Status) {
	if st.URL == "" {
		s.line("This cluster has no bucket. Start its controllers with --bucket URL.")
		return
	}
	s.line("The bucket %s has about %s samples in %s.", st.URL, humanize.Comma(st.Samples), bytesText(st.Bytes))
	if st.Through.IsZero() {
		s.line("Only %d of %d shards are known to be saved.", st.SavedShards, st.Shards)
	} else {
		s.line("It holds all that was acknowledged before %s, which is %s ago.", st.Through.Format(time.RFC3339), time.Duration(st.LagSeconds)*time.Second)
	}
	if st.LocalRetention > 0 {
		s.line("Samples leave the nodes after %s.", lengthText(st.LocalRetention))
	}
	for _, text := range st.Problems {
		s.line("Problem: %s", text)
	}
}

const restorePoll = 250 * time.Millisecond

// restoreBucket begins a restore or joins it, and waits for its end.
func (r remote) restoreBucket(c console, source string, skipDamaged bool) error {
	if _, err := object.CleanURL(source); err != nil {
		return fault.Invalid("%w", err)
	}
	form := url.Values{"url": {source}, "skip_damaged": {strconv.FormatBool(skipDamaged)}}
	r.timeout = transferTimeout
	var (
		p                   bucket.Progress
		skipped             []string
		answeredAt, shownAt time.Time
	)
	for began, tries := time.Now(), 1; !p.Done && !p.Stuck; tries++ {
		if tries > 1 && !pulse.Sleep(c, max(restorePoll, min(time.Since(began)/50, progressPeriod))) {
			return errors.New("interrupted; the nodes go on, and the same command waits for them again")
		}
		p = bucket.Progress{}
		_, err := r.fetch(c, http.MethodPost, "/api/v1/admin/bucket/restore", form, &p)
		mayPass := fault.KindOf(err) != fault.KindInvalid && time.Since(answeredAt) < transferTimeout
		if err != nil && !mayPass && !backup.IsPassingDrop(err, tries) {
			return err
		}
		if err == nil {
			answeredAt = time.Now()
		}
		skipped = append(skipped, p.Skipping...)
		if !p.Done && time.Since(shownAt) >= max(progressPeriod, min(time.Since(began)/10, time.Minute)) {
			shownAt = time.Now()
			fmt.Fprintln(c.err, printable(restoreLine(p, err)))
		}
	}
	return errors.Join(restoreDamage(p, skipped), r.print(c, p, func(s *sheet) { printRestored(s, p) }))
}

func restoreLine(p bucket.Progress, err error) string {
	if err != nil {
		return "retrying, as " + err.Error()
	}
	line := fmt.Sprintf("%d of %d shards are open", p.OpenShards, p.Shards)
	if p.Problem != "" {
		line += "; retrying, as " + p.Problem
	}
	return line
}

func restoreDamage(p bucket.Progress, skipped []string) error {
	slices.Sort(skipped)
	switch {
	case p.Stuck:
		return fmt.Errorf("%s; those shards wait until you put the objects back, or give them up with --skip-damaged", strings.Join(p.Damage, ", "))
	case len(skipped) > 0:
		return fmt.Errorf("some samples were left out: %s", strings.Join(slices.Compact(skipped), ", "))
	case p.Skipped > 0:
		return fmt.Errorf("the samples of %d damaged objects were left out", p.Skipped)
	}
	return nil
}

func printRestored(s *sheet, p bucket.Progress) {
	s.line("Restored %d of %d shards from %s, which has about %s samples in %s.", p.OpenShards, p.Shards, p.URL, humanize.Comma(p.Samples), bytesText(p.Bytes))
	if p.Done && p.Skipped == 0 {
		s.line("The cluster holds all that was acknowledged before %s.", time.UnixMilli(p.Through).UTC().Format(time.RFC3339))
	}
}

// checkBucket reads all that a restore would.
func (r remote) checkBucket(c console, source string) error {
	origin, err := bucket.Check(c, source)
	if err != nil {
		return err
	}
	return r.print(c, origin, func(s *sheet) {
		s.line("%s is a whole backup: about %s samples in %s.", origin.URL, humanize.Comma(origin.Samples), bytesText(origin.Bytes))
		s.line("It holds all that was acknowledged before %s.", time.UnixMilli(origin.Through).UTC().Format(time.RFC3339))
	})
}
