package chaos

import "errors"

func fillDisk(int, bool) error {
	return errors.New("the full-disk faults need Linux: choose others with --faults")
}
