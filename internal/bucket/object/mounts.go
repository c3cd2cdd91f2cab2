package object

import (
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// Unmounted returns a mount point at or above a file:// URL's folder that /etc/fstab lists and on which nothing is mounted, or "".
// It reads those tables in root. A system that lacks either has no such point.
func Unmounted(root fs.FS, url string) string {
	u, err := parseURL(url)
	mounted := mountPoints(root, "proc/self/mounts")
	if err != nil || len(mounted) == 0 {
		return ""
	}
	dir := resolve(u.Path)
	for _, point := range mountPoints(root, "etc/fstab") {
		if strings.HasPrefix(dir+"/", point+"/") && !slices.Contains(mounted, point) {
			return point
		}
	}
	return ""
}

func mountPoints(root fs.FS, table string) (points []string) {
	text, _ := fs.ReadFile(root, table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}

// resolve follows the symbolic links in as much of a path as exists.
func resolve(path string) string {
	resolved, err := filepath.EvalSymlinks(path)
	if parent := filepath.Dir(path); err != nil && parent != path {
		return filepath.Join(resolve(parent), filepath.Base(path))
	}
	return resolved
}
