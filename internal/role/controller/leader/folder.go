package leader

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// UseFolder names the folder of a file:// bucket. Of nodes that ask for different ones at once, only one succeeds.
func UseFolder(req controlapi.UseFolder) Edit {
	return func(_ *Leader, m *cluster.Map) error {
		if m.Bucket.URL != req.URL || (m.BucketFolder != req.Former && m.BucketFolder != req.Identity) {
			return fault.Refused("the cluster's bucket has changed meanwhile")
		}
		m.BucketFolder = req.Identity
		return nil
	}
}
