package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/tsdb/fileutil"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/backup/export"
	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
)

const lockFile, lostAndFound = "lock", "lost+found"

// Save makes a backup in dir, which must be new, empty, or an unfinished backup of the same cluster and tenants.
func (j *Job) Save(ctx context.Context, dir string) (*Manifest, error) {
	j.allTenants = true
	d, err := j.begin(ctx, describeGrids)
	if err != nil {
		return nil, err
	}
	blank := &Manifest{Cluster: d.ID(), Began: d.Time, Parts: make([]Part, d.Parts), Listed: d.Listed, Generations: d.Generations, Tenants: d.Tenants}
	if err := j.keepSettings(ctx, blank, d.Quotas); err != nil {
		return nil, err
	}
	m, release, err := claim(dir, blank)
	if err != nil {
		return nil, err
	}
	defer release()
	j.Progress.Total.Store(int64(len(m.Parts)))
	group, partsCtx := errgroup.WithContext(ctx)
	group.SetLimit(2 * export.Pages) // the gateway has work while we sync
	for i := range m.Parts {
		group.Go(func() (err error) {
			if m.Parts[i], err = j.savePart(partsCtx, pagesOf(d, strconv.Itoa(i), ""), partPath(dir, i)); err == nil {
				j.Progress.Done.Add(1)
			}
			return err
		})
	}
	if err = group.Wait(); err == nil {
		err = j.saveMoved(ctx, dir, m)
	}
	if err == nil {
		m.Namespaces, err = j.saveRules(ctx, dir)
	}
	if err == nil {
		err = wire.SyncDir(dir)
	}
	if err == nil {
		err = m.write(filepath.Join(dir, manifestFile))
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is unfinished, and the same command resumes it: %w", err)
	}
	return m, errors.Join(os.Rename(filepath.Join(dir, unfinishedFile), filepath.Join(dir, originFile)), wire.SyncDir(dir))
}

// saveMoved adds a part for each metric that has been widened since the backup began. The shards' parts may lack some of that.
func (j *Job) saveMoved(ctx context.Context, dir string, m *Manifest) error {
	d, err := describeGrids(ctx, j.call)
	if err != nil {
		return err
	}
	for _, metric := range slices.Sorted(maps.Keys(d.Generations)) {
		if d.Generations[metric] == m.Generations[metric] {
			continue
		}
		path := partPath(dir, len(m.Parts))
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // An earlier attempt's may be of another metric.
			return err
		}
		j.Progress.Total.Add(1)
		part, err := j.savePart(ctx, pagesOf(d, export.ByName, metric), path)
		if err != nil {
			return err
		}
		m.Parts = append(m.Parts, part)
		j.Progress.Done.Add(1)
	}
	return nil
}

// pagesOf returns the path of a part's pages, but for the cursor's value.
func pagesOf(d export.Description, part, metric string) string {
	query := url.Values{"cluster": {d.Cluster}, "follows": {"true"}}
	if metric != "" {
		query.Set("metric", metric)
	}
	return fmt.Sprintf("%s/%s?%s&cursor=", export.Path, part, query.Encode())
}

// claim locks dir and returns the manifest to fill in: blank, or an earlier attempt's.
func claim(dir string, blank *Manifest) (_ *Manifest, release func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	if err := checkFree(dir); err != nil {
		return nil, nil, err
	}
	lock, _, err := fileutil.Flock(filepath.Join(dir, lockFile))
	if err != nil {
		return nil, nil, fmt.Errorf("another backup is writing to %s: %w", dir, err)
	}
	// A lock file that is left behind does no harm.
	release = func() { _, _ = os.Remove(filepath.Join(dir, lockFile)), lock.Release() }
	path := filepath.Join(dir, unfinishedFile)
	m, err := readManifest(path)
	if errors.Is(err, fs.ErrNotExist) {
		m = blank
		if err = checkFree(dir); err == nil { // again, now that no other backup can finish
			err = errors.Join(m.write(path), wire.SyncDir(filepath.Dir(filepath.Clean(dir))))
		}
	} else if err == nil && (m.Cluster != blank.Cluster || len(m.Parts) != len(blank.Parts)) {
		err = fault.Invalid("%s holds an unfinished backup of another cluster; choose a new folder", dir)
	} else if err == nil && !sameTenants(m.Tenants, blank.Tenants) {
		err = fault.Invalid("%s holds an unfinished backup of %s, and this one is of %s; choose a new folder", dir, m.Tenants, blank.Tenants)
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	return m, release, nil
}

func sameTenants(a, b export.Tenants) bool { return a.Known() && b.Known() && a.Scope == b.Scope }

// checkFree fails if a backup into dir could overwrite anything but its own earlier attempt.
func checkFree(dir string) error {
	entries, err := os.ReadDir(dir)
	var resumes, foreign bool
	for _, e := range entries {
		switch name := e.Name(); {
		case name == manifestFile:
			return fault.Invalid("%s already holds a finished backup; choose a new folder", dir)
		case name == unfinishedFile:
			resumes = true
		case name != lockFile && name != lostAndFound && !strings.HasPrefix(name, unfinishedFile):
			foreign = true
		}
	}
	if foreign && !resumes {
		return fault.Invalid("%s is not empty; choose a new folder", dir)
	}
	return err
}

// savePart downloads a part, unless an earlier attempt has. What it returns is read back from the file.
func (j *Job) savePart(ctx context.Context, pages, path string) (Part, error) {
	if p, err := scan(ctx, path, nil); err == nil || ctx.Err() != nil {
		j.Progress.Samples.Add(p.Samples)
		return p, err
	}
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return Part{}, err
	}
	defer file.Close()
	for cursor := ""; cursor != export.Done; {
		var page []byte
		if page, cursor, err = j.page(ctx, pages+url.QueryEscape(cursor)); err != nil {
			return Part{}, err
		}
		if _, err := file.Write(page); err != nil {
			return Part{}, err
		}
	}
	if err := file.Sync(); err != nil {
		return Part{}, err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return Part{}, err
	}
	return scan(ctx, path, nil)
}

func (j *Job) page(ctx context.Context, path string) (page []byte, next string, err error) {
	r, err := j.call(ctx, path, "", nil)
	if err == nil {
		err = r.err()
	}
	next = r.header.Get(export.NextHeader)
	if err == nil && next == "" {
		err = fmt.Errorf("a reply has no %s header; a proxy must pass it on", export.NextHeader)
	}
	if err == nil {
		err = frame.Each(bytes.NewReader(r.body), func(f frame.Frame) error {
			j.Progress.Samples.Add(int64(f.Samples()))
			return nil
		})
	}
	return r.body, next, err
}
