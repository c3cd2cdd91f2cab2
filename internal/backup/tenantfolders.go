package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/fault"
)

// A bucket of Mimir or Cortex has a folder of blocks for each tenant. This file says that the tenant is being deleted.
const tenantDeletionMark = "tenant-deletion-mark.json"

// isDeleted looks among sorted keys for a tenant's mark. Mimir keeps it in the tenant's folder, as Cortex did until 2023.
func isDeleted(tenant string, keys []string) bool {
	_, isInside := slices.BinarySearch(keys, tenant+"/markers/"+tenantDeletionMark)
	_, isBeside := slices.BinarySearch(keys, "__markers__/"+tenant+"/"+tenantDeletionMark)
	return isInside || isBeside
}

// tenantFolders returns the folders directly under an address that hold blocks, and for each whether it is marked for deletion.
func tenantFolders(ctx context.Context, address string) (map[string]bool, error) {
	keys, err := keysAt(ctx, address)
	if err != nil {
		return nil, err
	}
	folders := map[string]bool{}
	for _, key := range keys {
		if names := strings.Split(key, "/"); len(names) == 3 && names[2] == metaFile {
			folders[names[0]] = isDeleted(names[0], keys)
		}
	}
	return folders, nil
}

// keysAt returns in order at least those files under an address that lie two folders deep.
func keysAt(ctx context.Context, address string) (keys []string, _ error) {
	path, isLocal, err := localPath(address)
	if err != nil {
		return nil, err
	}
	if isLocal {
		if _, err := os.ReadDir(path); err != nil {
			return nil, fault.Invalid("%w", err)
		}
		keys, err = fs.Glob(os.DirFS(path), "*/*/*.json")
		slices.Sort(keys)
		return keys, err
	}
	_, objects, err := listBucket(ctx, address)
	for _, o := range objects {
		keys = append(keys, o.Key)
	}
	return keys, err
}

func (*Job) explainNoBlocks(ctx context.Context, address string) error {
	folders, _ := tenantFolders(ctx, address) // They only make the error clearer.
	if len(folders) == 0 {
		return fault.Invalid("%s holds no Prometheus block", withoutOptions(address))
	}
	first := slices.Min(slices.Collect(maps.Keys(folders)))
	return fault.Invalid("%s holds no Prometheus block, but %d of its folders do, such as %s. Name one of them, "+
		"or give --tenant-folders to import each for the tenant of its name", withoutOptions(address), len(folders), first)
}

// below returns the address of a folder.
func below(address, folder string) string {
	if !object.IsURL(address) {
		return filepath.Join(address, folder)
	}
	u, _ := url.Parse(address) // tenantFolders has checked it.
	return u.JoinPath(url.PathEscape(folder)).String()
}

// ImportTenants imports each folder of blocks under addresses for the tenant of its name. A tenant that fails does not stop the others.
// Until all have succeeded, another run resumes each.
func (j *Job) ImportTenants(ctx context.Context, addresses []string, given map[string]string, span Span) (Loaded, error) {
	all := Loaded{Floor: math.MinInt64}
	paths := map[string][]string{} // by tenant
	for _, address := range addresses {
		folders, err := tenantFolders(ctx, address)
		if err != nil {
			return all, err
		}
		if len(folders) == 0 {
			return all, fault.Invalid("no folder of %s holds a Prometheus block", withoutOptions(address))
		}
		for _, name := range slices.Sorted(maps.Keys(folders)) {
			if folders[name] {
				all.LeftOut = append(all.LeftOut, LeftOut{Name: withoutOptions(below(address, name)), Why: "is of a tenant that is marked for deletion"})
				continue
			}
			paths[name] = append(paths[name], below(address, name))
		}
	}
	defer func() { j.tenant = "" }()
	var failures error
	ledgers := map[string][]*ledger{}
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		j.tenant = name
		j.Progress.Done.Store(0)
		one, kept, err := j.importPaths(ctx, paths[name], given, span)
		all.add(one)
		ledgers[name] = kept
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("tenant %s: %w", name, err))
		}
		if ctx.Err() != nil || fault.KindOf(err) == fault.KindRefused { // The others would each wait as long for the cluster.
			return all, failures
		}
	}
	if failures != nil {
		return all, failures
	}
	j.pin = ""
	for name, kept := range ledgers {
		j.tenant = name
		forgetLedgers(ctx, kept)
	}
	return all, nil
}
