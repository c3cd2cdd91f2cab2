package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/hashicorp/raft"
	raftbolt "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"harborline.example/tidemark/internal/wire"
)

const (
	logFile      = "raft.db"
	snapshotsDir = "snapshots" // Raft's choice
	damagedDir   = "damaged"
)

// errDamaged marks a log or snapshots that can never be read, unlike a folder that is locked, full or not permitted.
var errDamaged = errors.New("it is damaged")

// errUnwritable stops a member whose log has damage that only a write shows.
var errUnwritable = fmt.Errorf("%w: its log takes no write", ErrStartAgain)

// unlessDamaged runs a step that uses the folder. bbolt has no checksums on its pages, and panics or faults at a bad one.
// Raft panics at a hole in the log.
func unlessDamaged(step func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%w: %v", errDamaged, r)
		}
	}()
	return step()
}

// unreadable marks the error of a step that only reads, unless it says nothing of what the files hold.
func unreadable(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); err == nil || errors.Is(err, bolterrors.ErrTimeout) || (ok && errno != syscall.EIO) {
		return err
	}
	return fmt.Errorf("%w: %w", errDamaged, err)
}

// checkedLog verifies each command that is read from a store. Raft takes whatever it reads for what it wrote.
type checkedLog struct {
	raft.LogStore
	verify func(command []byte) error
}

func (c checkedLog) GetLog(index uint64, l *raft.Log) error {
	if err := c.LogStore.GetLog(index, l); err != nil || l.Type != raft.LogCommand {
		return err
	}
	if err := c.verify(l.Data); err != nil {
		return fmt.Errorf("entry %d: %w", index, err)
	}
	return nil
}

// checkEntry stops a running member whose disk has damaged a command. Its next start sets the log aside.
func (g *Group) checkEntry(command []byte) error {
	err := g.cfg.Verify(command)
	if err != nil {
		g.stop(fmt.Errorf("%w: %w", ErrStartAgain, errDamaged))
	}
	return err
}

// openStore opens the log, once all of it has been read without a write, which a full disk could fail.
func openStore(dir string, verify func([]byte) error) (store *raftbolt.BoltStore, err error) {
	path := filepath.Join(dir, logFile)
	open := func(readOnly bool) (err error) {
		store, err = raftbolt.New(raftbolt.Options{Path: path, BoltOptions: &bbolt.Options{Timeout: time.Second, ReadOnly: readOnly}})
		return err
	}
	err = unlessDamaged(func() error {
		if info, err := os.Stat(path); err == nil && info.Size() > 0 {
			if err = open(true); err == nil {
				err = errors.Join(readThrough(store, verify), store.Close())
			}
			if err == nil {
				err = checkPages(path)
			}
			if err != nil {
				return unreadable(err)
			}
		}
		return open(false)
	})
	if err != nil {
		return nil, fmt.Errorf("opening %s, which only one process may use: %w", path, err)
	}
	return store, nil
}

func readThrough(store *raftbolt.BoltStore, verify func([]byte) error) error {
	if _, err := store.Get([]byte(clusterKey)); err != nil && !errors.Is(err, raftbolt.ErrKeyNotFound) {
		return err
	}
	first, err := store.FirstIndex()
	if err != nil {
		return err
	}
	log := checkedLog{store, verify}
	last, err := store.LastIndex()
	for i := last; err == nil && i >= max(first, 1); i-- {
		var l raft.Log
		if err = log.GetLog(i, &l); errors.Is(err, raft.ErrLogNotFound) {
			return nil // a snapshot from the leader leaves a gap
		} else if err == nil && l.Type == raft.LogConfiguration {
			raft.DecodeConfiguration(l.Data)
		}
	}
	return err
}

// checkPages checks that each page is either free or in use. Reading the entries does not, and a write trusts the list of free ones.
func checkPages(path string) error {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, ReadOnly: true, PreLoadFreelist: true})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) (first error) {
		// Check has a goroutine of its own, in which a fault would end the process. So this one goes to each key before it.
		err := tx.ForEach(func(_ []byte, b *bbolt.Bucket) error {
			return b.ForEach(func(key, _ []byte) error {
				b.Get(key)
				return nil
			})
		})
		if err != nil {
			return err
		}
		for err := range tx.Check() {
			first = cmp.Or(first, err)
		}
		return first
	})
}

// setAside makes the folder that of an empty member, and keeps the latest damaged files for a person to look at.
func setAside(dir string) error {
	aside := filepath.Join(dir, damagedDir)
	if err := errors.Join(os.RemoveAll(aside), os.Mkdir(aside, 0o700)); err != nil {
		return err
	}
	for _, name := range []string{snapshotsDir, logFile} {
		if err := os.Rename(filepath.Join(dir, name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return wire.SyncDir(dir)
}
